# Points were stored with success, and could never be restored

- **Found by** a tester who attacked 01be6cfe, which brought the bug. No release has it.
- **How it showed.** A policy with `group_by` selected one disk, and some thousands of other disks had the same value of that label. `backup run` and `backup status` reported success. Every restore failed with "is too long".
- **Cause.** The manifest named each of those other disks, and only its reader knew the bound of 256 KiB. A mirror's points, claims and policies were written without their readers' bounds too.
- **Fix.** `put_sealed`, through which all of those go, takes the reader's bound, and refuses anything longer. A manifest names at most 64 disks that were left out. Beyond that it has one word, such as `unselected:65`, which `--without` takes.
- **Cost.** The refusal of such a group's restore gives only the number of the disks that were left out.
- **Tests.** `an_object_that_its_reader_would_refuse_is_not_stored`, and `a_point_does_not_grow_with_the_disks_that_only_share_its_group_s_label`.

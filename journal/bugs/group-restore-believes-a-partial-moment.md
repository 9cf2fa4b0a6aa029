# A group restore believed a partial moment

Outside testing of 0.4.0 found this. After `backup now` of one disk, a second configuration's policy, or a group restore that failed halfway, `restore --group` gave one of two disks in silence. A disk that was restored as a test joined the real group.

**Cause.** A moment named only the disks that its writer was storing, and the restore looked at nothing else.

**Fix.** A manifest also names the disks that had the group's label and were not stored. The restore refuses a moment that lacks one of those, or a disk of the previous moment, which covers what 0.4.0 stored. `--without` is the way through, and is needed for one period after a VM has lost a disk on purpose. A failed restore removes its disks, and a copy beside its original does not get the group's label. Passing over the partial moment was rejected, since it could give data that is months old.

**Test.** `a_moment_that_lacks_a_disk_of_its_vm_is_restored_only_without_that_disk_by_name`, and `a_group_restore_that_fails_leaves_none_of_its_disks`.

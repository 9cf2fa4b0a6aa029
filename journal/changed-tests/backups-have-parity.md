# Tests that changed with the parity of backups

The author of the change wrote this. No limit, timing, workload or seed changed.

One damaged object no longer damages a point. So these tests remove the parity and the manifests' copies too, and assert what they did before:

- `damage_to_any_object_is_named_and_gives_neither_a_disk_nor_an_earlier_point`
- `nothing_builds_on_a_point_that_has_lost_an_object_or_has_failed_its_verification`
- `a_group_restore_that_fails_leaves_none_of_its_disks`
- `an_old_chain_stays_if_the_one_that_would_replace_it_has_rotted`
- `a_runner_finds_rot_by_itself_and_builds_no_diff_on_it`, which first demands that the runner mends the object

The helper that lists a folder's objects leaves the parity out. The tests that count a bucket's objects count it.

# Repeating a night of the guide's job destroyed later backups

## How it showed

Two independent tests of the backups ran night 2's job again after night 3, as the guide advised for a night on which a disk had failed. It exited 0. Night 3 and all later nights of the healthy disks could no longer be restored.

## Cause

The script skipped a disk only if the night was its last. So it asked for a diff from night 3 back to night 2. The export refused, but `zstd | rclone rcat` stored its empty output over the good diff, which the later lists named.

## Fix

The script skips a disk that has the night's list. That alone would leave two runs that overlap, and a list that somebody deletes to have a night redone. So each attempt also uploads under a name of its own, and no backup is ever overwritten.
Uploading under a temporary name and renaming would not do: a repeat that succeeds may have other contents than the later diffs need.

The restore script had a fault of the same kind, since it had never been tried with a failure. If a diff failed, it left a finished disk of an earlier night under the wanted name, and could not be run again. It now moves that disk to the trash.
The first version did so by name, and a review had it remove another disk under its VM. The script now goes by the id that `import --json` prints, which `a_restore_that_fails_removes_no_other_disk_that_has_got_its_name` checks.

## Cost

A failed attempt leaves an object that no list names. A restore script that is killed with SIGKILL still leaves the earlier night's disk.

## Tests

`a_failed_night_that_is_repeated_days_later_damages_no_other_night`, `a_restore_that_fails_leaves_no_disk_of_an_earlier_night_and_can_be_repeated`

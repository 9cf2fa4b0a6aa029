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

A failed attempt leaves an object that no list names.

## Tests

`a_failed_night_that_is_repeated_days_later_damages_no_other_night`, `a_restore_that_fails_leaves_no_disk_of_an_earlier_night_and_can_be_repeated`

## Repeats of nights that had left the cluster

An independent test of the backups let eight nights fail, and then ran the job for each, oldest first. The first night had left the cluster, so the job took it anew, and `--keep` removed the second, and so on.
All seven snapshots and backups then had the last day's data, and every command had succeeded.

The job now takes no night of a disk that has a later one, and fails for that disk unless the night is stored. We first wanted `--keep` to go by the numbers in the names. But `hour-00` rightly follows `hour-23`, and only the guide knows that its numbers rise.
Deciding once for the whole cluster was shorter, but one stray snapshot with a late date would have stopped every disk's backup. The cost is one command for each disk while any has a later night.

The same test pruned by the guide's rule, a full backup with what follows it. A late night is a full backup in the middle of another chain, so that broke later nights, and the job went on adding diffs to them.
The rule now goes by the lists, and the job builds on no list whose objects are missing.

Tests: `a_repeat_of_a_night_that_has_left_the_cluster_fails_and_costs_no_other_night`, `a_later_night_of_one_disk_keeps_no_other_disk_from_its_backup` and `the_nightly_job_builds_on_no_backup_that_has_been_deleted`. Each failed before its fix.

## Restores that are killed

The same test interrupted `restore`, and 5 of 60 Ctrl-Cs and 25 of 60 kills left a finished disk of an earlier night under the wanted name. The script's trap had not learnt the disk's id yet, or its removal was refused as out of date.
The script now restores under a random name, and renames the disk last, so no answer depends on the trap. Test: `a_restore_that_is_killed_leaves_no_earlier_night_under_its_name_and_can_be_repeated`.
A later independent test found that the trap also removed a finished draft whose renaming was refused, and that a draft in the trash used up a quota. The trap now purges, and ends before the renaming.

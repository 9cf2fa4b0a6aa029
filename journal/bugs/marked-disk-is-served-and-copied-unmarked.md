# A disk that had lost data was served, and its backups came back unmarked

Found by outside testing, on real processes.

## How it showed

After `accept-loss`, a new guest read older data with no error. A nightly snapshot from before the loss was stored after it, listed as sound, and restored with the older data and no mark.

## Cause

Only status and `disk info` looked at the mark. The API did not show which snapshots a loss had changed.

## Fix

[The decision](../binding-marks.md) has it, with its cost.

## Test

`after_an_accepted_loss_only_a_copy_gets_the_disk_until_that_is_acknowledged` and `exports_and_backups_of_a_marked_disk_carry_the_mark_and_push_no_sound_point_out`.

## Attack

A tester marked one of a VM's two disks. That disk kept its last unmarked chain, but the other disk's points of that moment were pruned, so the VM had no sound backup. Pruning now also spares a group's newest whole moment of which no point is marked. Test: `a_group_keeps_its_last_moment_of_which_no_disk_is_marked`.

# A drive that is put back does not count if its host has just run an older copy of it

## How it showed

A story failed after a change elsewhere had shifted the simulator's random numbers. Two drives of a slot had been replaced. An older copy of the first was put back, and rightly did not count. Then the drive itself was, and the slot still waited for the operator.
The story had passed only because the simulator takes every second clean stop for a reboot.

## Cause

A node offers the later of two proofs: the drive's record of its clean stop, and the host's note of the same store. That exposes [an old drive after a forced quorum](old-drive-matches-a-forced-log.md).
The older copy has the same store's id, and has run later. So its note hides the record that the drive needs.

## What was tried

Nothing. The slot waits, status says so, and no data is lost or wrong. A cure would send both proofs.

## Cost

None.

## Test

*sim* `a_drive_that_is_put_back_counts_although_its_host_has_just_run_an_older_copy_of_it`, which is expected to fail.

# The seeds excused more than the fault model does

## How it showed

A review of the simulator's checks found two gaps by reading.

- One accepted loss ended all checks of the snapshot load and of the VMs. So did a gap in the simulator's own reading of the log. Of 100,000 seeds, 8,222 were "checked in part".
- Once a slot had been beyond the fault model, every `EIO` of those loads was excused there for good. After two unnoticed rollbacks, so was every stale read of any load.

## Fix

An accepted loss forgives only the blocks whose reads look into its slots. They may show any value that they ever had, until they are written again. The log's reader takes an entry from any view that has it, and a missing one fails the run.

Each write of those loads is dated by the main load's latest tag, as harms are. An error or a stale read is excused only if the block's last acknowledged write is older than the harm.

The seeds of CI passed with these checks, so they showed no new bug.

## What remains

In the snapshot load, a forgiven block may also show what another of that load's disks had at the same place. A block that was never written counts as older than every harm.

## Test

`an_accepted_loss_changes_no_snapshot_outside_its_slots` catches the mutant `accepted_loss_mixes_up_snapshots`.
`a_lost_block_fails_no_read_of_what_was_written_after_it` catches `lost_block_fails_later_snapshots`, which survives it with the old excuse. A first form of that mutant failed reads in every slot, and the old check caught it too.
The stricter excuse for stale reads has no mutant.

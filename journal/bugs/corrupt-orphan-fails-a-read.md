# A corrupt orphan write gave `EIO`, although two replicas had the acknowledged one

## How it showed

An unverified replica had no space to catch up. The only copy of an unacknowledged write was corrupt, on a replica that was not its verifier.
Shown by the outside check of cdf07e0, and known in part before it.

## Cause

While such a replica answered a read, no orphan was undone, because it might be the last copy of a write that the unverified drive had lost.

## Fix

Only a verifier can have such a copy, so an orphan on any other replica is undone. On a verifier the two cases leave the same bytes, and the read still fails, as promise 7 says.

## Cost

None.

## Test

`a_corrupt_orphan_on_a_replica_that_is_no_verifier_costs_no_block_although_an_unverified_drive_is_full`.

## Attack

The code was read for an orphan above an acknowledged write that only a verifier has. Nothing was found, and nothing was staged.

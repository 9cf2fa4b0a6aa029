# A corrupt orphan write gave `EIO`, although two replicas had the acknowledged one

## How it showed

An unverified replica had no space to catch up. The only copy of an unacknowledged write was corrupt, on a replica that was not its verifier.
Shown by the outside check of cdf07e0, and known in part before it.

## Cause

While such a replica answered a read, no orphan was undone, because it might be the last copy of a write that the unverified drive had lost.

## Fix

Only a verifier can have such a copy, so an orphan on any other replica is undone. On a verifier the two cases leave the same bytes, and the read still fails, as promise 7 says.

## What remains

The tester who checked the promises met that case on real processes, which breaks V8 and V15. These two runs leave the same bytes on every drive, and the same log:

1. Only A stores a write, and its gateway dies. That sector of A goes bad, and B loses power.
2. A and B store the write, it is acknowledged, and its gateway dies. That sector of A goes bad, and B loses power and the write with it.

The older version is right in the first, and stale in the second. So no read may return it, and no fix can give the guest its data by itself.
The operator could be offered the older version, as `accept-loss` does for a lost slot. That was not built: the replicas would have to keep it beside the damaged stamp, and a store has one version of each block.

## Cost

None.

## Test

`a_corrupt_orphan_on_a_replica_that_is_no_verifier_costs_no_block_although_an_unverified_drive_is_full`. `a_corrupt_orphan_on_a_verifier_costs_no_block` is expected to fail.

## Attack

The code was read for an orphan above an acknowledged write that only a verifier has. Nothing was found, and nothing was staged.

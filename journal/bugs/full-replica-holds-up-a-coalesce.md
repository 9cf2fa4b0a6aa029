# A replica that is too full to catch up keeps a removed snapshot from freeing space

## How it showed

In the simulator, a node lost power, the guest filled the other two, and the node returned with too little room for what it had missed. Five minutes after a snapshot's removal the guest still got `ENOSPC`.

## Cause

Under [the pruning rule](../../docs/design.md#the-pruning-rule), nothing is pruned while a present replica is untrusted or unverified. The coalesce has no space without pruning,
and the replica has none until the coalesce has ended.

## What was tried

No fix was built. The rule keeps a resync from missing a block that it has acknowledged and lost, so lifting it would trade a right answer for the cure of a hang.
A cure must make the resync look at a coalesce's source before its destination, or begin again after each pruning.

Stopping the node is a way out, which the test also takes: the other two then finish the coalesce, and the node catches up when it returns.

## Cost

None.

## Test

`removing_a_snapshot_frees_its_space_although_a_replica_that_lost_power_is_too_full_to_catch_up`, which is expected to fail.

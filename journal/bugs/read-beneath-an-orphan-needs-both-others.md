**Superseded by [levelling](../levelling.md).** What this file leaves open is no longer so.

# A read beneath an excluded replica's orphan write waits for a hung third replica

## How it showed

Seed 300034885 at 81323db2. A node was killed with an unanswered write on its own replica, and was excluded. It returned just after another replica of that slot had hung. A read of the block then waited for the hung one, although two answered.
[Later seeds](../fresh-seeds.md#three-waits-for-a-silent-node-at-dcecb09d) failed in the same way. In one, the other replica had no version of the block at all.

## Cause

A replica shows only its newest version of a block. The excluded one's is an orphan, and the other's is from a snapshot, or it has none. An exclusion compares only top layers, so that other replica may have missed a later write in a snapshot, which the orphan hides.
The read therefore [needs both replicas that are not excluded](../exclusions.md). So does the check that would end the exclusion. The answer is right once the third replica is back.

## What was tried

Nothing was built. The wait was known, and counted as a price of a right answer. But the simulator's check is right to refuse it, and is unchanged: the excluded replica could be asked for its sealed layers alone, as it is when [the other copies are damaged](excluded-orphan-hides-a-good-copy.md).

That cure is not small. During a coalesce into the top layer the excluded replica may have pruned the sealed block on account of its orphan, and a flattening puts old stamps into the top layer. The replica may also be left out of the sealed layer, as it was in this seed.
A mistake in any of these returns stale data, which is worse than a wait that takes three faults.

## Cost

None.

## Test

`a_read_beneath_an_excluded_orphan_write_does_not_wait_for_a_hung_replica`, which is expected to fail.

## Cure

[Levelling](../levelling.md) has replaced exclusions. `a_read_beneath_an_orphan_write_that_is_ruled_out_does_not_wait_for_a_hung_replica` passes.

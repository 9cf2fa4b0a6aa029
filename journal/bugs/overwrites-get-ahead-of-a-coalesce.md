# In a full cluster, overwrites that get ahead of a coalesce get ENOSPC (open)

## How it showed

In the simulator, a disk's only snapshot was removed in a full cluster, and the coalesce was held up. An overwrite of eight blocks was refused, although it would have fitted before the removal.

## Cause

The snapshot's layer takes the guest's writes again, and the old data of an overwrite stays in the coalesce's source until the coalesce gets there. Meanwhile the block is stored twice.
That may take half of the reserve, which is a sixty-fourth of a node. The refusals end by themselves as the coalesce goes on, since [it no longer needs that half](used-reserve-stalls-a-coalesce.md).

## What was tried

Three cures were worked out on paper, and none was built. Say that the block's old version is in the source on A and B, and that C missed it.

- **The replica frees the old block with the write.** If the write reaches only A, and its gateway dies, a coalesce that asks A and C finds nothing to copy. Its end deletes B's copy, and B and C then return older data.
  The coalesce could read both layers. But once A is excluded for its orphan write, the acknowledged version counts on B alone, because the consistency check compares only the top layer. So that check, exclusions and reconciliation would all have to span two layers.
- **The gateway asks for the pruning once its write is acknowledged.** A gateway may lie, and so bring about the state above at will. If a snapshot is then taken and A is left out of it, A and C show other data than B does.
  Any hypervisor could change what a clone on another host reads.
- **The overwrite waits instead of failing.** That is safe, but it holds up reads of its blocks, and its disk's snapshots and switch-over, for as long as the coalesce takes, which can be hours. Reads would then wait merely for space.

The first two trade a right answer for the cure, and the third trades an error in a cluster that refuses new blocks anyway for a hang. So the refusal stays, as a cost of coalescing the newer layer into the older.

## Cost

None.

## Test

`a_full_cluster_takes_any_number_of_overwrites_ahead_of_a_coalesce`, which is expected to fail.

**Superseded by [coalescing](../coalescing.md).** What this file leaves open is no longer so.

# In a full cluster, overwrites that get ahead of a coalesce get ENOSPC (open if it takes over 20 s)

## How it showed

In the simulator, a disk's only snapshot was removed in a full cluster, and the coalesce was held up. An overwrite of eight blocks was refused, although it would have fitted before the removal.
The record does not say who found it.

## Cause

The snapshot's layer takes the guest's writes again, and the old data of an overwrite stays in the coalesce's source until the coalesce gets there. Meanwhile the block is stored twice.
That may take half of the reserve, which is a sixty-fourth of a node. The refusals end by themselves as the coalesce goes on, since [it no longer needs that half](used-reserve-stalls-a-coalesce.md).

## Fix

Such an overwrite waits. A replica tells it from a new block, which is still refused at once, and says so with its refusal. The gateway cancels its reservations, and tries again every 100 ms.
The write gets in once the coalesce has passed its blocks, or has pruned others that were overwritten. So a coalesce that keeps freeing space slows the guest down, and does not fail it.

No answer can change. The write has sent no data, and keeps its lock like [any write that waits](waiting-write-was-overtaken.md). The coalesce takes no lock, and borrows its space, so it does not wait for the write.

## What remains

After 20 s the write still fails. The source must be reconciled before the coalesce begins, at 96 MiB a second, and both can wait for a fault to end. So a large layer can take hours, and a guest that has got a sixty-fourth of a node ahead can still get `ENOSPC`.
An overwrite also fails at once if a flattening has put the coalesce off, or if it begins [while a snapshot is pending](waiting-overwrites-starve-a-snapshot.md). A request that adds a new block fails too.

Waiting without a bound is safe, but trades an error in a cluster that refuses new blocks anyway for a hang: the write holds up reads of its blocks, and its disk's snapshots and switch-over.
Two cures without a wait were worked out on paper, and each risks a wrong answer. Say that the block's old version is in the source on A and B, and that C missed it.

- **The replica frees the old block with the write.** If the write reaches only A, and its gateway dies, a coalesce that asks A and C finds nothing to copy. Its end deletes B's copy, and B and C then return older data.
  The coalesce could read both layers. But once A is excluded for its orphan write, the acknowledged version counts on B alone, because the consistency check compares only the top layer. So that check, exclusions and reconciliation would all have to span two layers.
- **The gateway asks for the pruning once its write is acknowledged.** A gateway may lie, and so bring about the state above at will. If a snapshot is then taken and A is left out of it, A and C show other data than B does.
  Any hypervisor could change what a clone on another host reads.

Having the coalesce copy the refused blocks first was not built. It would shorten the wait only after the reconciliation.

## Cost

A new refusal in the data protocol. An overwrite that fails in the end does so 20 s later. For that long it holds up reads of its blocks, its disk's snapshot and switch-over, the reads at a migration's destination, and a guest whose queue such writes fill.
The reads must wait: one that passed the write of a dead connection would see the block change afterwards, with no write in between.

## Test

`an_overwrite_that_is_ahead_of_a_coalesce_waits_for_it_and_is_not_overtaken`, with a mutant, and for the bound `a_coalesce_that_is_held_up_keeps_overlapping_overwrites_and_their_reads_for_only_one_wait`.
`a_full_cluster_takes_any_number_of_overwrites_ahead_of_a_coalesce` holds the coalesce up for good, and is expected to fail.

## Attack

By someone who had not written the fix. The stories are in `waiting_overwrites.rs`.

- **A stream of such writes [kept a snapshot from being taken](waiting-overwrites-starve-a-snapshot.md),** for far longer than one wait. That is fixed.
- No write landed late or was overtaken: after its `ENOSPC`, after its connection had ended in any of three ways, after a take-over that its gateway had not heard of, or after a destination had read, with or without its source's knowledge.
- By reading: only a refused reservation leads to the wait, so no data has been sent. A read's repair takes the new refusal for an ordinary one, and a resync never meets it. A new generation starts the 20 s again.

Later, on real processes, a trial made overwrites wait for up to 19 s in six full clusters, and meanwhile dropped connections, killed the gateway or a node, or took a snapshot. Every read was right, and only the run with the snapshot had `ENOSPC`. No wait reached the bound.

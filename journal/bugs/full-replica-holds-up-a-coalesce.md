# A replica that was too full to catch up kept a removed snapshot from freeing space

## How it showed

In the simulator, a node lost power, the guest filled the other two, and the node returned with too little room for what it had missed. Five minutes after a snapshot's removal the guest still got `ENOSPC`.
The record does not say who found it.

## Cause

Nothing was pruned while a present replica was untrusted or unverified. The coalesce had no space without pruning, and the replica had none until the coalesce had ended.

That rule had a reason. Say that U and A acknowledged a block, that U has lost it, and that B never had it. U's resync from A can pass the destination before the copy, and the source after the pruning.
A read that heard B before the copy, and hears U after its resync, then returns older data.

## Fix

The replicas prune regardless, and that read is prevented instead (the pruning rule):

1. **Blocks are pruned only in the epoch in which their copy was acknowledged.** U's rejoin began an epoch. So whatever is pruned under its resync is on a write quorum that was formed after its loss.
   To U that is a write which it has missed, and only an answer from before the copy can be misled.
2. **Answers of different epochs do not add up,** and U becomes trusted or verified only with a new epoch. Until then an untrusted U answers no read.
3. **An unverified U says that it has not caught up,** in reads and listings of any disk with a hidden layer. Its answer then counts only with those of its verifiers, as that of a full replica does.
   A is one of those, and reads both layers in one step.

The third asks for a hidden layer and not for a coalesce, because a flattening can put a coalesce off without a new epoch.

Making the resync visit sources before destinations was rejected. The resyncs that reads start are separate for each layer, and their results are remembered.

## Cost

While a replica is unverified, a read of a disk with a hidden layer that asks it needs its verifiers each time, and not only the first time for each object.
A step that an epoch interrupts is not pruned until a later pass or the end of the coalesce.

## Test

`removing_a_snapshot_frees_its_space_although_a_replica_that_lost_power_is_too_full_to_catch_up` and `removing_a_snapshot_frees_its_space_although_a_replica_is_too_full_to_be_rebuilt`.
`a_read_does_not_count_on_a_resync_that_a_coalesce_has_overtaken` stages the read above, and has a mutant. `a_step_that_an_epoch_interrupts_between_its_copy_and_its_pruning_prunes_nothing` checks the first step, with a mutant.

## Attack

No loss was found. The story of the stale read fails under its mutant. The first step got its story, which shows that it is kept, and not a loss without it: by reading, that would take both drives that acknowledged the copy.
The membership's random histories now assert that no copy becomes trusted or verified without an epoch.

Only read: a rebuild, a rebuild of stamps alone, a returned drive and a backfill that a pruning overtakes; a block in the pruned range that the step did not copy; two copiers of one source; a consistency check beside an unverified replica.
The new wait lies within the README's, that reads need an unverified replica's verifiers. It is wider than needed for a hidden layer with two children, which is never coalesced.

# A coalesce freed nothing while one replica was away and another was too full to catch up

## How it showed

In the simulator. A small node had missed a hundred blocks of a snapshot, another was stopped, and the snapshot before it was removed. A minute later not even an overwritten block had been freed.
The record does not say who found it.

## Cause

The list of a replica that has not caught up counts only once every replica is heard or `Out`. So the coalesce's first step waited for the absent one.

## Fix

The coalesce goes on with the lists of the running replicas, which must still be a read quorum with their verifiers. Such a pass counts as having skipped a step, so it cannot end the coalesce. What it frees may let the full replica catch up.

Nothing new can happen to a block. The copies and prunings are those that would run if the replica had left just after the listing, and the end needs the same lists as before.

## Why the end must wait

Say that A and X acknowledged a block, that X is away, and that F lacks it and can store nothing more. F [lends](used-reserve-stalls-a-coalesce.md) no space for it, since no pruning would pay that back.
The coalesce's end has every replica delete the source, X too when it returns. Only A can take the copy, so the block would then be on one drive,
and the loss of A would lose an acknowledged write (promise 1). A stamp on F would only make that loss show. So the end needs X, or space on F, just as a guest's write does (promise 4).

The end also waits if F lacks only blocks of other layers, until F has caught up, or X is back or `Out`. That is [the catch-up rule](../../docs/design.md#the-catch-up-rule), and is unchanged: F may lack an object that it has acknowledged, and the end would delete X's copy.

## Cost

That wait, during which the coalesce makes a pass every second. A disk has one coalesce at a time, so the next waits behind it. Removing a disk still frees space.

## Test

`a_coalesce_frees_what_it_can_and_waits_for_a_second_copy_while_one_replica_is_away_and_another_is_too_full`, which takes both ways out of the wait, and
`a_coalesce_does_not_end_without_an_absent_replica_while_another_is_too_full_to_catch_up_on_other_layers`, with a mutant.

## Attack

By someone who had not written the fix. Nothing was found.

- By reading: a listing only says which objects to look at. Each block is still read from a quorum, pruned only once its copy is on a write quorum, and only by a replica that has the copy itself. A partial page of any slot keeps its whole pass from ending the coalesce, and no other transfer gets one.
- After the partial passes, the drive of either running replica was wiped. Every block was read back, and the audit of the copies passed: `a_coalesce_that_has_pruned_on_a_partial_listing_loses_nothing_with_the_drive_of_either_running_replica`.
- The cost is more than it seems: each pass reads again all the data that it cannot copy, four steps at a time.

Later, on real processes, a trial removed a snapshot in six clusters with one replica stopped and another made too small for what it had missed. In five the coalesce freed space meanwhile.
The stopped replica then returned, at random after a kill of the gateway or before a wipe of one of the others, and every block was read back right.

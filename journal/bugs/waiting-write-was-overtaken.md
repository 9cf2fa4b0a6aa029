# A write that waited for a reconciliation landed on newer data

## How it showed

A recorded guest on a new clone wrote part of a block, lost its connection, and overwrote the block on the next. Ten seconds later it read the first write's data.
Found by a run of [the checker of the promises](../promise-checks.md).

## Cause

The partial write had to read the clone's base, which was not reconciled yet. It waited as a read does, by giving up its lock and queueing again, so later writes overtook it.
[The rule for late writes](late-write-through-a-proxy.md) relies on overlapping writes taking effect in the order of their submission.

## Fix

A write keeps its lock while it waits.

## Cost

Later requests for those blocks wait for the reconciliation too, even a write of whole blocks.

## Test

The story `a_write_that_waits_for_its_clone_s_base_to_be_reconciled_is_not_overtaken_by_a_later_one`, with a mutant.

## Attack

The scheduler, the deferred pieces, the change of generation and every back-off were read for another way to overtake a write. Only reads give up their locks now.
The kept lock cannot deadlock with the reconciliation, since transfers take no locks. A consistency check's restamp keeps its lock too, so guests' writes to its blocks wait with it.
One sibling was found: [a write outlasted its host's claim](claim-released-before-its-last-write.md).

# A coalesce that waits for an unreadable block keeps other hosts from new snapshots

## How it showed

In the simulator. No drive could read one block of a layer that was being coalesced. A clone of a later snapshot could not be read on another host until a drive read that block again.
Found by an attack on [another fix](coalesce-gives-up-a-block-that-no-drive-can-read.md).

## Cause

A disk had one transfer at a time, and a reconciliation came last. [The coalesce waits](coalesce-gives-up-a-block-that-no-drive-can-read.md), and other hosts wait for the reconciliation.

## Fix

A reconciliation runs beside the coalesce or flattening. Putting it first would have let frequent snapshots restart a long coalesce for ever.
A coalesce now waits until its source is reconciled, so its destination no longer inherits that need.

## Cost

Removing a snapshot that is not reconciled, or a disk's only one, reads the newer layer from each replica before it is copied.

## Test

`a_coalesce_that_waits_for_an_unreadable_block_keeps_no_host_from_a_new_snapshot`, `a_coalesce_waits_until_its_source_is_reconciled`

## Attack

Only read. A reconciliation of the destination that meets a copy in flight spreads it, which changes no read. A replica that it may leave out acknowledges no copy. A pruning with the reconciliation's token is refused.
No reconciliation waits for a coalesce, except for the space that one would free: if a block is on one replica only and the others have no half of their reserve left, both wait, until a disk is removed.

# A flattening gave up a block that a replaced drive still had

## How it showed

Two copies of a block in a clone's base had rotted, and the node with the third was down until its slot had moved. Status said to start that node. `disk flatten` succeeded meanwhile, and the clone's block was `EIO` for good, although the node came back intact.
An independent test of the operator's tools found it on real processes, in three of three runs.

## Cause

A flattening waited for the slot's replicas and home drives. After the move the absent drive was neither. So the flattening copied a mark into the clone's slot, to which no old copy of the base is ever offered.

## Fix

A step that meets a lost block asks every drive of the cluster whether it has an old copy of the base's slot (`CheckOffers`). A drive deletes such a copy only once it has offered it. When all have said no, in one epoch, the step reads again, and only then copies a mark.
A drive that is absent cannot be asked, so the step waits until it returns or is given up.

The other transfers let no source go. A reconciliation writes its marks into the layer that it reads, and a coalesce stays in its slot, so an offer still reaches both.

## What else was tried

- The first fix (6156f9c0) waited until every drive had been up for four leases. That was a guess. With the returned drive's resyncs held back for ten leases, the block was lost as before.
- Never copying a lost block would need no question. But a flattening copies even what the clone has overwritten, so it could then never end.
- The new request first went through the background lane of the drive's queue, whose invariant failed: only requests that reach the store may have a ticket.

## Cost

A flattening that meets a lost block waits for every absent drive of the cluster, and during an upgrade for format 3. It then sends one request to each drive, for each page with a lost block. Other flattenings are unchanged.

## Test

`a_flattening_gives_up_no_block_while_a_drive_that_was_replaced_may_have_it`, and `a_flattening_waits_for_an_old_copy_however_late_that_is_offered`, which fails with the first fix.

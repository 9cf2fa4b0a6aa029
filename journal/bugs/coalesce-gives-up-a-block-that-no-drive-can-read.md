# A coalesce gave up a block that no drive could read at that moment

## How it showed

By reading, and then in the simulator. All three drives failed to read a block while a snapshot below it was removed. When they could read it again, the block stayed lost. A flattening and a move did the same.
The record does not say who found it.

## Cause

A block with no good copy was copied as a damaged stamp, so that the work could end. The source was then deleted, with the bytes that its stores had kept.

## Fix

A store's answer says whether its drive failed to read a block, as opposed to returning wrong bytes. While a copy is unreadable and none is good, a coalesce, a flattening and a consistency check's restamp
try again and again. So does a backfill, if the unreadable copy is the outgoing replica's. A block that is corrupt everywhere is carried along as before.

## Cost

A reply with blocks has one more byte. That work waits for as long as the drive fails: until it reads the block, or is replaced. Behind a waiting coalesce wait the disk's later reconciliations,
and with them other hosts' reads of its newer snapshots. The disk's own guest does not wait, but a guest on a clone of such a snapshot does.

## Test

`a_block_that_no_drive_could_read_during_a_coalesce_comes_back_too`, `a_block_that_no_drive_could_read_during_a_flattening_comes_back_too` and
`a_move_deletes_no_copy_that_its_drive_may_yet_read_while_there_is_no_good_one`. `a_coalesce_that_waits_for_an_unreadable_block_ends_once_the_drive_is_replaced` shows the way out.
The restamp shares the coalesce's code, and has no test of its own.

## Attack

The fix was read for the deletions at the end of a transfer and of a move. Both wait for an unreadable copy. Nothing was found.

A second attack staged the wait of newer snapshots, which [is open](waiting-coalesce-holds-up-new-snapshots.md). It also found by reading, and did not stage, one gap in a move:
a backfill that has already decided to copy a corrupt block does not wait for another block that first fails to be read in its second pass.
That deletes no copy that the slot relies on. The first pass has heard all three replicas, and has copied each older block that any of them could read, or waited for it. So such a block was written during the move,
and the incoming replica missed it. The joint quorum then put it on both replicas that stay, and they keep its bytes. The same holds for a write between the backfill's end and the handover.

A third attack checked that argument. It fails only if the outgoing replica is untrusted, and so is not heard at all. [That lost a block](move-deletes-a-copy-behind-an-unreadable-stamp.md), and is fixed.

# A move deleted the last good copy of a block whose stamp could not be read

## How it showed

In the simulator. Two replicas had corrupt copies of a block, and the third could not read the page with its stamp. That node was drained, or restarted a few times so that the balancer moved its slots away.
When its drive could read the page again, the block stayed lost.
Found by an attack on [another fix](coalesce-gives-up-a-block-that-no-drive-can-read.md).

## Cause

A backfill waits for a block that the outgoing replica fails to read. But a replica with an unreadable page of stamps is untrusted, so the backfill did not ask it. It copied the damage, and the handover deleted the good copy.

## Fix

A backfill that would copy damage also waits while the outgoing replica is untrusted and not `Out`, as a coalesce does.

## Cost

Such a move waits until that replica has been rebuilt: until it reads the page, the block is overwritten, or the drive is replaced. It also waits if the replica is untrusted for another reason, such as a rebuild that does not fit.

## Test

`a_move_deletes_no_last_good_copy_whose_stamp_cannot_be_read`. `a_move_that_waits_for_an_unreadable_stamp_ends_once_the_drive_is_replaced` shows the way out.

## Attack

Only read, and nothing was found. The backfill also waits if just one source is damaged and the other is behind. An outgoing replica that is trusted again is asked before the backfill ends, and one that stays keeps its bytes.
An outgoing replica that has become `Out` is not waited for, so its copy is given up as any `Out` node's is.

# A `disk recover` that waits overwrites a block that is lost later

## How it showed

Seed 820000485 and outside testing ran `disk recover` on a stalled disk with no lost block. Later a block lost all its copies. When the stall ended, the old order wrote zeroes there, and status was clean.
A story showed the worse case: the order waited for an absent node with a good copy, and overwrote the block once that node ran out of grace.

## Cause

The order stayed pending without limit, and took whatever was damaged when its search got there.

## Fix

The order ends, with no outcome, when a drive of the disk or of its bases rejoins or goes `Out`, when a loss is accepted in their slots, and at a roll-back. A read that was waiting then writes nothing.
Those are the events after which a drive gets marks for writes that it has missed, or a read stops waiting for a copy.

Ending the order at newly listed damage would not do. Lists are short, so the recovery's own progress brings new blocks onto them. Ending it at every epoch would starve it beside any rebuild.

At first a block that rotted on all its drives while the search ran could still be taken, if a move put its mark on a new drive meanwhile. So the order also ends when a fill of one of those slots is handed over. The story showed that reads see the mark before that, so the recovery also overwrites nothing in a slot while it is being filled.
That does not starve it as every epoch would: a rebuild fills each of the disk's slots once.

## Cost

The operator must repeat the command after such an event.

## Test

`a_recovery_that_waits_gives_up_no_block_that_rots_everywhere_while_its_slot_moves`, `a_recovery_that_waits_gives_up_no_block_that_is_lost_after_the_command`, `a_recovery_gives_up_no_copy_on_a_node_that_runs_out_of_grace_after_the_command`

# Moves that fitted only one at a time were all called off, again and again

## How it showed

In the simulator, two slots of 50 blocks were to move to a node with room for 57. Neither had moved after 15 minutes.
Found by an attack on [another fix](moves-fill-a-node.md).

## Cause

[The stop at 90%](moves-fill-a-node.md) brought it in. Backfills that run side by side reach that level together, and the node named each slot that had once been refused.
So the second move was called off just after the first had made room for it. After the pause both were opened again.

## Fix

The node names one slot, and ignores other refusals until that move is called off and its space is free. The pause doubles only for a move that was opened after the last refusal.

## Cost

Where none of several moves fits, calling them all off takes a few seconds longer for each. The move that is refused first gives way, which need not be the largest.

## Test

`of_two_slots_that_fit_only_one_at_a_time_one_is_moved`.

## Attack

A slot that fits was drained beside one that never can, in both orders, to see whether the small one always gives way. It moved (`a_slot_that_fits_is_moved_although_one_beside_it_never_does`).
That is not guaranteed, since the first to be refused gives way, but such a drain cannot end anyway. By reading: a named move is called off even while recovery is paused, and a restart of the node calls its moves off and forgets the pause.

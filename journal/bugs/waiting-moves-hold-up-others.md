# Moves that wait for last good copies hold up other moves

This is open.

## How it showed

A node was gone for good, and two of its slots [waited for it](last-good-copy-is-given-up.md), since they had lost blocks. A third slot had no damage, and stayed at two copies too.
Found by a developer with seed 234 of `second-losses`, after [tightening the simulator's operator](../changed-tests/simulator.md#after-a-slot-began-to-wait-for-its-last-good-copy).

## Cause

A move that waits stays open, and counts against the balancer's bound on the moves into one node. That is from 4 to 128, by the size of slots, and twice that for an urgent move. The seed had a bound of one.

## Fix

None was built. Leaving such moves out of the count only puts the wait off, since the state machine refuses more than 256 open moves into a node.
Not opening them, or calling them off, needs the balancer to know which moves will wait. The lists of damage only suggest that, and a move that is wrongly held back leaves its own slot at two copies.

`NODES_OUT` names the node, and says to start or remove it. Either ends the wait.

## Test

`moves_that_wait_for_last_good_copies_hold_up_no_other_slot` is expected to fail.

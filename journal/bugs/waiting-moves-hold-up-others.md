# Moves that wait for last good copies hold up other moves

[The fill](../fill.md) has since cured all of this, and replaced the mechanism that is described below.

## How it showed

A node was gone for good, and two of its slots [waited for it](last-good-copy-is-given-up.md), since they had lost blocks. A third slot had no damage, and stayed at two copies too.
Found with seed 234 of `second-losses`, after [tightening the simulator's operator](../changed-tests/simulator.md#after-a-slot-began-to-wait-for-its-last-good-copy).

## Cause

A move that waits stays open, and counts against the balancer's bound on the moves into one node. That is from 4 to 128, by the size of slots, and twice that for an urgent move. The seed had a bound of one.

## Fix

The balancer counts such moves apart. If a slot has a listed block and a replica that is `Out` and not given up, its move has a bound of its own, of the same size but at most 128. So the state machine's limit of 256 leaves room for the others.
The lists only suggest which moves will wait. A move that is wrongly counted apart still opens, unless that bound is full.

It gives no wrong answer. The balancer only proposes, and the rules for opening a move and for ending it are as before.

## Cost

Beside damage, up to twice as many moves can be open into one node. Of those that may wait, 128 can be open where 256 could. No format or protocol changes.

## What remains

Moves that wait still count against the others if none of their slot's damage is listed, since a node lists only 64 blocks. They also count against the cluster's bound, which is 2,048 moves, and twice that for an urgent one.
`NODES_OUT` names the node, and says to start or remove it. Either ends the wait.

## Test

`moves_that_wait_for_last_good_copies_hold_up_no_other_slot`. For what remains, expected to fail: `moves_that_wait_for_last_good_copies_do_not_use_up_the_cluster_s_bound`.

With the fix, none of 1,000 fresh seeds failed: 400 of `second-losses` from 620,000,000, 300 of `busy-operator` from 620,001,000, and 300 without an aim from 620,002,000.

## Attack

A trial put 330 damaged and 124 sound objects on an `Out` node of 15. The earlier program moved 92 of the sound ones, and this one 123, in all three runs. The last probably shared a slot with damage.
With the node back, all 330 had three good copies after 32 s. After `node remove --force`, every move ended within 10 s.

# `accept-loss` let ruled-out writes back into a slot that it could not restart

## How it showed

A trial that attacked [an earlier fix](accepted-loss-ends-a-wait-too-early.md#attack) suspected it, and it was staged in the simulator.
Two replicas were `Out`, and no node could replace them. The operator accepted the loss, and both then returned intact.

1. One of them had an orphan write that a read had ruled out. The next read returned it.
2. The third had been left out of a snapshot, and had a hostile host's block. That replaced the snapshot's data on the other two.

## Cause

Such a slot keeps its copies, but its data was recorded as given up all the same. That ends exclusions, and takes a left-out replica back, since each may then have a last copy.

By reading, the same record kept a superseded drive from being emptied, made a drive that was put back count for less, and let a move delete an `Out` node's last good copy.
With three replicas `Out` and one replacement, one copy was discarded for nothing.

## Fix

The plan leaves out a slot that would not have two nodes after the replacements. Nothing of it changes, and its clients are not cut off. If every lost slot is such, the command is refused, and asks for nodes.

## Cost

`accept-loss --node` then removes no node either. The guests of such a slot go on waiting, where they got `EIO`. A command's outcome has one more kind of refusal, `no_replacements` in the API.
If other slots can go on, the command covers those and does not mention the rest, which status still shows as `DATA_LOST`.

## Test

`an_orphan_write_stays_ruled_out_in_a_slot_that_an_acceptance_cannot_restart` and `a_left_out_replica_does_not_change_a_snapshot_in_a_slot_that_an_acceptance_cannot_restart` fail without the fix.
`an_acceptance_gives_up_nothing_until_its_slots_have_enough_nodes_to_go_on` shows the refusal, and that new nodes end it.

## Attack

A trial ran `accept-loss --node` 25 times on 15 nodes, 14 times with slots that could go on and slots that were kept. All that the command had not named read back exactly.
In 12 runs with orphan writes that had been ruled out, none came back.

Two refusals [said something untrue](accept-loss-refusals-mislead.md). And a named node [was given up in slots that the command did not cover](accept-loss-forces-a-removal.md).

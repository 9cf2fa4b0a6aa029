# `accept-loss --node` gave up a last good copy in a slot that it did not cover

## How it showed

A trial suspected it for [slots that the command keeps](accepted-loss-changes-a-slot-that-it-keeps.md#attack). It was staged in the simulator, in a slot that was not lost at all.
A stopped node had the only good copy of a block there, and was named for another slot's loss. The first slot then moved on without that copy. The command had not named its disk.

## Cause

The command removed each absent node that it named as if [by force](removal-gives-up-the-last-good-copy.md), which holds for all of the node's slots.

## Fix

It removes them without force. In the slots that it covers, the acceptance itself ends the wait, as it does without `--node`.

## Cost

Another slot with a damaged block waits with two copies, until the node returns or the operator runs `node remove --force`. Status says so.

## Test

`a_node_that_an_acceptance_has_removed_can_bring_back_the_last_good_copy_of_a_slot_that_was_not_covered` fails without the fix. A kept slot was not staged.

## Attack

In five runs on twelve real nodes, with damage on both sides, the covered slots moved and just the damaged other ones waited. Status named the node. `remove --force`, an overwrite and the node's return each ended the wait.

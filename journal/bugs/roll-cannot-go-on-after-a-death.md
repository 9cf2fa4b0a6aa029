# A roll cannot go on after a node has died in its reboot

## How it showed

The operator removed the node and ran the roll again. It rebooted the removed host and waited for it, every time. Meanwhile the dead node's copies were not made anew.
Found by the outside check of cdf07e0.

## Cause

The recorded wave kept nodes that were `Out`. The wave's other nodes stayed reserved, and a reserved node is given no slots.

## Fix

A resumed roll leaves out nodes that are `Out`, and each node is released as soon as it has caught up. A roll that is running still stops at a node that does not return, since whatever killed that may kill the next wave too.

## Cost

The progress file has a new form.

## Test

`a_roll_goes_on_without_a_node_that_died_in_its_reboot_and_was_removed`

## Attack

The fix was read for siblings and races, and its tests were run again. Nothing was found.

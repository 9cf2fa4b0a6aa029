# A new disk is placed on two dead nodes

## How it showed

Two nodes joined and died. A disk that was created within their grace period stalled, and then needed `accept-loss`, although it had never been written and six sound nodes ran.

## Cause

A new slot always started at its target, which includes nodes that are `Away`.

## Fix

If two nodes of its target are away, a new slot starts on the nodes that are running. The state records that, so that the balancer looks for it and moves it later.

## Cost

Such a slot moves once those nodes are back. The state has a new field.

## Test

`a_new_disk_starts_on_running_nodes_if_two_of_a_slot_s_targets_are_away`

## Attack

Only read, for too few zones and for the cost of a thousand new disks in one entry, with no finding. Slots that another disk already uses stay where they are, so in a large cluster a new disk can still stall with its neighbours.

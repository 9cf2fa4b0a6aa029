# A new disk is placed on two dead nodes

## How it showed

Two nodes joined and died. A disk that was created within their grace period stalled, and then needed `accept-loss`, although it had never been written and six sound nodes ran.

## Cause

A new slot always started at its target, which includes nodes that are `Away`.

## Fix

If two nodes of its target are away, a new slot starts on the nodes that are running. The state records that, so that the balancer looks for it and moves it later.

A slot that other disks use has their data, and cannot be placed anew. But a disk's id decides its slots, so a new disk or clone skips the ids that would give it a stalled one.
It tries up to 64, with up to 65,536 slots together.

## Cost

Such a slot moves once those nodes are back. The state has a new field. Creating a disk looks at each of its slots once more, and at those of further ids only while slots are stalled.

## Test

`a_new_disk_starts_on_running_nodes_if_two_of_a_slot_s_targets_are_away`, `a_new_disk_shares_no_stalled_slot_with_other_disks`. For what is left,
`a_disk_that_is_very_large_or_grows_gets_no_stalled_slot` is expected to fail.

## Attack

Only read, for too few zones and for the cost of a thousand new disks in one entry, with no finding.

A disk that grows keeps its id, and one with thousands of slots finds no id that avoids many stalled ones. Curing that takes a table of slots for each disk, in place of the hash, which was not built.

The choice of an id was read, with no finding: it depends on the state alone, its work is bounded, and the ids that it skips are never used later.

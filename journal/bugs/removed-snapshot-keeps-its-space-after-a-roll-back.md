# A removed snapshot keeps its space after a roll-back to it

This is open. No cure was tried, for lack of time.

## How it showed

An independent test of snapshots took `a` and `b`, rolled back to `a`, overwrote the whole disk, and removed `a`. Its space was not freed.

## Cause

A hidden layer is coalesced only into an only child. This one has two, `b` and the disk, and nothing frees the blocks that both have overwritten. A cure must do that block by block, or copy the layer into one branch.
The space returns once the snapshots of the abandoned branch are removed.

## Test

`a_removed_snapshot_frees_its_layer_although_the_disk_was_rolled_back_to_it` is expected to fail.

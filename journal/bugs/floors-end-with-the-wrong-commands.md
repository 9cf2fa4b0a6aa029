# A flattening dropped a disk's floors, and a recovery did not

## How it showed

An independent test of [the floors](../floors.md) found both on real processes.

- A clone's guest got `EIO` for a write that both drives had lost. After `disk flatten` it read the older data.
- After `disk recover` of the closed disk, the same host still gave `EIO`.

## Cause

The gateway took any change of `rewritten_at` for an accepted loss, but the end of a flattening sets that too. And a closed disk is recovered by a node, which has no floors and so writes nothing.

## Fix

A change of `rewritten_at` voids no floor if the disk has ceased to be a clone meanwhile. A recovery that has ended voids the floors from before it.

## Cost

A gateway cannot tell whether a loss was accepted as well, unless it has swept its floors in between. It then keeps them, and the lost blocks give `EIO` until they are overwritten or recovered.
A node's recovery still says that it has changed no block, although such a block goes back.

## Test

`the_floor_of_a_clone_s_write_outlasts_its_flattening` and `a_recovery_of_the_closed_disk_ends_the_error`.

## A recovery changed a snapshot

An independent test of this fix found that the end of a recovery also voided the floors of the disk's snapshots. One that had given `EIO` then gave older data, and was exported.
A recovery rewrites only the top layer, so it now spares the snapshots from before it. `a_recovery_of_the_disk_leaves_the_error_in_its_snapshot` shows that.

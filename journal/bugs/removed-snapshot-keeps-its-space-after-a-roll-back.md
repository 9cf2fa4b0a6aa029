# A removed snapshot keeps its space after a roll-back to it (open)

## How it showed

An independent test of snapshots took `a` and `b`, rolled back to `a`, overwrote the whole disk, and removed `a`. Its space was not freed.

## Cause

A hidden layer is coalesced only into an only child. This one has two, `b` and the disk, and nothing frees the blocks that both have overwritten.
The space returns once the snapshots of the abandoned branch are removed.

An independent test of projects found that the layer also counts against a quota. If that is full, `--keep` can make no room, and each night is refused as `over_quota`.
It could make room by removing the abandoned branch too, but those are snapshots that it was told to keep. Not counting the layer would let a project pass its quota. `a_nightly_job_goes_on_in_a_full_quota_after_a_roll_back` is expected to fail.

## The attempt

Commits 9485ec12 and 695e0391 have this cure, which was taken out again.

Each drive sweeps such layers, and deletes a version once every branch above it has a higher, undamaged one on that drive. A coalesce with either branch would delete it too. So it needs no event, and blocks that are overwritten later are freed as well.
Like a merge, it waits for the layers' reconciliations, and until the store has recorded the removal.

It also waits until the slot's three drives are up and verified, with no move. A resync compares one layer at a time. It could pass a branch before a write came, and the hidden layer after the older version had gone, and so end with neither.

Two other cures lost on paper.

| Cure | Why not |
| --- | --- |
| Copy the layer's remaining blocks into one branch, and coalesce it with the other. | Usually both branches show most of the layer, so a removal would nearly double its space. |
| Have a node write zeroes over the dead blocks. | It needs new stamps in a sealed layer, and `disk recover` would take those zeroes for older data. |

## Its cost

A drive with such a layer looks at its objects' digests, with five seconds between sweeps, and reads the versions of those that have changed. It keeps a digest for each object that all branches have written.
Anti-entropy can fetch a deleted version back from a drive that has not swept yet, or still runs 0.2.0. The next sweep deletes it again.
If `force-quorum` gives the removal up, the drives are set aside as after any deletion, and the snapshot has lost those blocks.

## Why it was undone

It freed the space, on real processes too. But an independent test lost flushed data with it, on all three drives. It removed `b` while a sweep's read waited for a slow drive. The hidden layer was then coalesced with the disk's, under its own id, and the sweep deleted the disk's new blocks.
A sweep gave its object up only at a new epoch, and a removal begins none. The second commit mended that. Our 1,600 seeds had missed it.

A review also found, by reading, that a snapshot whose removal `force-quorum` undoes would show older data or zeroes for the deleted blocks, with no error. The old bug only wastes space, so it is the lesser one.

## Test

`a_removed_snapshot_frees_its_layer_although_the_disk_was_rolled_back_to_it` is expected to fail.

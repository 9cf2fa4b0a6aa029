# A removed snapshot kept its space after a roll-back to it

## How it showed

An independent test of snapshots took `a` and `b`, rolled back to `a`, overwrote the whole disk, and removed `a`. Its space was not freed.

## Cause

A hidden layer is coalesced only into an only child. This one has two, `b` and the disk, and nothing freed the blocks that both had overwritten.

## Fix

Each drive sweeps such layers, and deletes a version once every branch above it has a higher, undamaged one on that drive. A coalesce with either branch would delete it too. So it needs no event, and blocks that are overwritten later are freed as well.
Like a merge, it waits for the layers' reconciliations, and until the store has recorded the removal.

It also waits until the slot's three drives are up and verified, with no move. A resync compares one layer at a time. It could pass a branch before a write came, and the hidden layer after the older version had gone, and so end with neither.

Two other cures lost on paper.

| Cure | Why not |
| --- | --- |
| Copy the layer's remaining blocks into one branch, and coalesce it with the other. | Usually both branches show most of the layer, so a removal would nearly double its space. |
| Have a node write zeroes over the dead blocks. | It needs new stamps in a sealed layer, and `disk recover` would take those zeroes for older data. |

## Cost

A drive with such a layer looks at its objects' digests, with five seconds between sweeps, and reads the versions of those that have changed. It keeps a digest for each object that all branches have written.
Anti-entropy can fetch a deleted version back from a drive that has not swept yet, or still runs 0.2.0. The next sweep deletes it again.
If `force-quorum` gives the removal up, the drives are set aside as after any deletion, and the snapshot has lost those blocks.

## Test

`a_removed_snapshot_frees_just_the_blocks_that_both_branches_have_overwritten`, and the other stories in its file.

## Attack

An independent test lost flushed data with the first version, on all three drives. It removed `b` while a sweep's read waited for a slow drive. The hidden layer was then coalesced with the disk's, under its own id, and the sweep deleted the disk's new blocks.
A sweep gave its object up only at a new epoch, and a removal begins none. It now also does so at a new revision of the disk, which every coalesce and deletion makes. Our 1,600 seeds had missed this.
`no_block_is_freed_by_what_a_drive_began_to_read_before_the_other_branch_was_removed` fails without that.

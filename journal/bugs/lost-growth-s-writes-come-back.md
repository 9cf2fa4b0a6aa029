# Writes that followed a lost growth came back with the next

## How it showed

An independent test of forced quorums grew a disk, wrote beyond its old end, and gave the growth up. After `accept-loss`, a new growth of the disk or of a clone showed those bytes in place of zeroes.

## Cause

A drive that rejoins deletes unknown slots and layers, but kept the blocks beyond a known disk's end.

## Fix

Once a quorum has been forced, each rejoin deletes those too, before the drive answers anything. A drive that relies on the lost growth rejoins only after `accept-loss`.
If the operator grows the disk again before that, it keeps its own writes. If old voters undo a growth, the drives with such writes are set aside, and the leader begins an era as a forced quorum does.
We had listed that case as open without trying it. `a_disk_that_grows_again_shows_no_write_from_after_a_growth_that_old_voters_have_undone` needed no fix of its own.

## Cost

One search for each stored layer of each slot, at each such rejoin.

## Test

`a_disk_that_grows_again_shows_no_write_from_after_a_growth_that_was_given_up`

## The last block

A disk may end within a block, which no drive can cut. Its tail then showed after the next growth, in a story.
After an accepted loss in a later era than the last growth, the size is now a [bound](given-up-removal-changes-a-snapshot.md#keeping-the-bounds) for the stamps of earlier eras. A block beyond it reads as unwritten, whichever drive brings it back.
The last block gives `EIO` if its tail has data, until it is overwritten. To zero the tail would need a write, which a snapshot's reader cannot make.

We first had every growth after a forced quorum hide what lay beyond the old end. But an operator who repeats the growth before accepting the loss gets acknowledged writes back, which is the right answer.
`a_disk_that_grows_again_shows_no_such_write_within_its_last_block` read the tail without the fix.

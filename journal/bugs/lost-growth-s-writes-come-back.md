# Writes that followed a lost growth came back with the next

## How it showed

An independent test of forced quorums grew a disk, wrote beyond its old end, and gave the growth up. After `accept-loss`, a new growth of the disk or of a clone showed those bytes in place of zeroes.

## Cause

A drive that rejoins deletes unknown slots and layers, but kept the blocks beyond a known disk's end.

## Fix

Once a quorum has been forced, each rejoin deletes those too, before the drive answers anything. A drive that relies on the lost growth rejoins only after `accept-loss`.
If the operator grows the disk again before that, it keeps its own writes. A growth that two old voters undo, with no forced quorum, is not covered.

## Cost

One search for each stored layer of each slot, at each such rejoin.

## Test

`a_disk_that_grows_again_shows_no_write_from_after_a_growth_that_was_given_up`

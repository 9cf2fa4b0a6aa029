# A guest got EIO for blocks that had two good copies

## How it showed

The new test of power cuts and bad sectors gave each of three drives a bad sector under a different block. One read across those blocks failed with
`EIO`, and a later one succeeded.

## Cause

The store reads a failed range again page by page, all at once. The kernel merged those reads into one request, which failed as a whole. So
every replica called all the blocks damaged, until it read them again.

## Fix

The driver repeats a failed read of one page, one such repeat at a time.

## Cost

A bad sector is read once more.

## Test

`as_root_power_cuts_and_bad_sectors_lose_nothing_on_xfs` and `as_root_power_cuts_and_bad_sectors_lose_nothing_on_whole_devices`

## Attack

By reading: a repeat could be merged with another request's first read of the bad page, and so fail again. A unit test with a merging queue showed that. A repeat now waits for the reads that adjoin it, and holds back new ones.
The driver notes every read for that, and not only those of one page. Test: `a_good_page_is_read_although_its_bad_neighbour_is_read_again_and_again`.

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

# A lost last block could never be overwritten if the disk ended within it

## How it showed

Writing all of its bytes gave `EIO`, and so did discarding the whole disk.
Found by the outside check of cdf07e0.

## Cause

Such a write is a partial one, which fails if the block that it changes is damaged.

## Fix

A write from the block's start to the disk's end needs none of the old bytes, and no longer fails. That is decided after the read, by the size that the attached gateway knows, since the disk may have grown.

## Cost

None.

## Test

`a_lost_last_block_can_be_overwritten_although_the_disk_ends_within_it`.

## Attack

The code was read for a disk that grows during the write. Nothing was found, and nothing was staged.

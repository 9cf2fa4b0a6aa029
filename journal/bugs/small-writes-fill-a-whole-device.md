**Superseded by [the page store](../page-store.md).** What this file leaves open is no longer so.

# On a whole device, each object that a disk, snapshot or clone touches takes 4 MiB

## How it showed

A 256 MiB disk with five snapshots filled three devices of 2 GiB with 1.5 MiB of writes. Status did tell the truth: it showed 4548 of 4704 MiB used, and `NEAR_FULL`.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

Every object of every layer has an extent of its own, and a device has no holes.

## What was tried

No cure. A block's page is its number within its object's extent, and the log, the shadows and recovery all rely on that. Sharing an extent, or a smaller one, so needs
a new allocator and a map of pages, which is not worth its risk now. The quick start, the operator's guide and the page on snapshots say what a device costs.

## Cost

None yet.

## Test

`small_writes_take_little_of_a_whole_device_as_root`, which is expected to fail. It first checks that status counts the extents as used.

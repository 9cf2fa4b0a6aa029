# On a whole device, each object that a disk, snapshot or clone touches takes 4 MiB

## How it showed

Scattered small writes can so fill a device long before status counts it as used. `NEAR_FULL` does warn, for `extents`.

## Cause

Every object of every layer has an extent of its own, and a device has no holes.

## What was tried

Nothing yet. Smaller extents need a new allocator, which is not worth its risk now. The guide says so.

## Cost

None yet.

## Test

`small_writes_take_little_of_a_whole_device_as_root`, which is expected to fail.

# A node does not start on a full file system that cannot overwrite in place

## How it showed

That is ZFS, or btrfs with a snapshot. It also happens once the overflow area is used up.

## Cause

A start must write, and counts on overwriting space that stays allocated.

## What was tried

Nothing yet. A ballast file that is truncated at the first `ENOSPC` would cover all but a program that keeps filling.

## Cost

None yet.

## Test

`a_node_starts_again_on_a_full_file_system_that_cannot_overwrite_in_place_as_root`, which is expected to fail.

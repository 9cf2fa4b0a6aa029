# After three short stalls, status could miss a disk's lost block

## How it showed

An independent test of the floors found it. All replicas restarted just after a failed read, and status did not name the block.

## Cause

Such a block was [logged for status](restart-hides-a-lost-block.md) only while its disk had under 128 floors. Snapshots beside silent drives leave up to 224.

## Fix

The limit is now 240, so stalls alone cannot reach it. A disk that has that many still has the bug: `such_a_block_is_named_however_many_floors_its_disk_has` is expected to fail.

## Cost

A disk with many lost blocks takes up to 112 more floors of the state.

## Test

`such_a_block_is_named_although_stalls_have_left_its_disk_many_floors` failed without the fix.

# In a full cluster, the first overwrite of a block that a snapshot holds gets ENOSPC (open)

## How it showed

[The list of promises](../../tools/audit/promise-list.md) says that overwriting still works in a full cluster, and makes no exception for this. It has never worked.
The record does not say who found it.

## Cause

The snapshot keeps the old data, so the new data is one more block. The same goes for a clone and its base.

## What was tried

No fix exists. A snapshot never changes, and an acknowledged write is on two drives. After a snapshot of *n* blocks and an overwrite of all of them, two drives must each hold 2*n* blocks of any content, which drives with room for fewer cannot.
So something must give way, and each other choice is worse:

- **Remove the snapshot.** That loses data which was confirmed as saved.
- **Let the write wait.** Nothing is under way that would free space, so it would hang, and so would reads of its blocks.
- **Set the space aside with the snapshot or clone, or refuse that.** Each of a disk's 256 snapshots, and each clone of an image, would then take as much as all its data. Clusters that work today could take no snapshot.

## Cost

None.

## Test

`a_full_cluster_overwrites_a_block_that_a_snapshot_holds`, which is expected to fail.

# A restart just after a failed read hid the lost block

## How it showed

A guest got an error from a block with no good copy, and one replica restarted at once. Status showed only `WRITES_MISSED`, and `wait` succeeded after the grace period.
Found by an attack on [the fix of `wait`](wait-passes-just-after-a-failed-read.md).

## Cause

The restart forgot which objects to check again. The node looked at the other replicas' lists only when it rejoined, and they listed the block later.

## Fix

A node also checks the listed objects of its slots whenever those lists change.

If every replica restarted before any had listed the block, nothing named it. A disk's gateway now [logs a floor](../floors.md#logged-floors) before its read fails, and nodes check those objects too.

## What remains

Nothing is logged for a read of a snapshot, which has no attachment. Nor is it for an unclean disk or a partial write, whose damaged version may be an orphan. Such a block is named once a guest or a scrub reads it again. No read is wrong.

## Cost

One read of each listed object's stamps, on each replica, when a list changes.

## Test

`a_lost_block_is_named_although_a_replica_restarts_before_it_is_listed` and `a_lost_block_is_named_although_every_replica_restarts_before_it_is_listed`. `a_lost_block_that_fails_a_partial_write_is_named_although_every_replica_restarts` is expected to fail.

## Attack

On real processes, a trial killed or stopped one replica just after the failed read, and also killed two. Each time `wait` failed with `blocks_lost`.

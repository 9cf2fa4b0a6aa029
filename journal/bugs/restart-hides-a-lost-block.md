# A restart just after a failed read hid the lost block

## How it showed

A guest got an error from a block with no good copy, and one replica restarted at once. Status showed only `WRITES_MISSED`, and `wait` succeeded after the grace period.
Found by an attack on [the fix of `wait`](wait-passes-just-after-a-failed-read.md).

## Cause

The restart forgot which objects to check again. The node looked at the other replicas' lists only when it rejoined, and they listed the block later.

## Fix

A node also checks the listed objects of its slots whenever those lists change.

## What remains

If every replica restarts before any has listed the block, nothing names it until a guest or a scrub reads it again. No read is wrong.
Listing sooner would only shorten that time. A cure needs the suspects on the drive, which is a new format, or a read of all stamps at each start. We have tried neither.

## Cost

One read of each listed object's stamps, on each replica, when a list changes.

## Test

`a_lost_block_is_named_although_a_replica_restarts_before_it_is_listed`. `a_lost_block_is_named_although_every_replica_restarts_before_it_is_listed` is expected to fail.

## Attack

On real processes, a trial killed or stopped one replica just after the failed read, and also killed two. Each time `wait` failed with `blocks_lost`.

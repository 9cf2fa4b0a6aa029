# A coalesce that waits for an unreadable block keeps other hosts from new snapshots

## How it showed

In the simulator. No drive could read one block of a layer that was being coalesced. A clone of a later snapshot could not be read on another host until a drive read that block again.

## Cause

A disk has one transfer at a time, and a reconciliation comes last. [The coalesce waits](coalesce-gives-up-a-block-that-no-drive-can-read.md), and other hosts wait for the reconciliation.

## What was tried

No fix. The reconciliation cannot simply go first, because it waits for absent replicas, and a coalesce must not.

## Cost

None.

## Test

`a_coalesce_that_waits_for_an_unreadable_block_keeps_no_host_from_a_new_snapshot`, which is expected to fail.

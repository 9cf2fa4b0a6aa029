# A snapshot ends a move's wait for the last good copy

## How it showed

C missed a write, B's copy rotted, and A, with the only good copy, was `Out`. The slot [waited for A](out-node-beside-a-stale-replica.md). Then a snapshot was taken or removed, and the slot was handed over at once.
A deleted its copy when it returned. Found by an attack on that fix.

## Cause

The reconciliation wrote the damaged stamp to the incoming replica. A backfill noticed a source's damage only if it was newer than its own copy, so it now saw none.
Any other write of a damaged stamp did the same, and to every wait of a backfill for such a block.

## Fix

Each session of a backfill ends by reading the incoming replica's own versions, and compares the objects that have damage. A block that is damaged on both sides counts as the source's damage.
So it does not matter who wrote the stamp, or whether the node has restarted since.

## Cost

A backfill reads the slot's stamps, without data, once more for each source, and again at each try while it waits. We did not measure that.
A move whose incoming replica restarts may wait again for a lost block. The operator ends that as before.

## Test

`a_snapshot_does_not_end_the_wait_for_the_last_good_copy`, `a_damaged_stamp_on_the_incoming_replica_does_not_end_the_wait_for_a_drive_that_fails_to_read`.

## Attack

On real processes the slot now waited through taking and removing a snapshot, a flattening, a drain, a gateway's crash and a restart of every other node, and the block read right once A was back.
Drains of slots with up to 100 lost blocks still ended, under writes and snapshots. The wait for a drive that fails to read was not staged with a snapshot.

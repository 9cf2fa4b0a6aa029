# An unanswered write can land after a snapshot that lacks it

## How it showed

In the check of the promises, a guest's connections ended while writes waited for a quorum. It reconnected and did not repeat them. Its gateway was then cut off, and a snapshot was taken.
The snapshot had the older data, and reads of the disk afterwards had those writes. Without the snapshot the record is consistent: nothing landed on newer data, and no acknowledged write was lost.

## Cause

A request that has started runs to its end, also after its connection has ended. Later reads and writes queue behind it. A snapshot that is taken while the gateway is reported gone does not, and the gateway
then retries the write in the next generation. [Hanging up on a superseded connection](superseded-connection-waits-for-a-stalled-slot.md) without waiting for its stalled requests makes that likelier for clients with several connections.

## Fix

When a gateway's view shows a snapshot that it did not quiesce the disk for, it gives up the unanswered writes of every connection that has ended, or beside which a newer one may write.
They get no answer, and the connection is hung up on, so a client that is still there repeats them. Such a write may be an orphan on one replica. But the disk became unclean when the gateway
lost it, and was checked before the snapshot, so both agree on it.

Giving up such writes at every new generation was rejected: a client may send writes and close, and those should land.

## What remains

- If no close has arrived and no newer connection is open, the gateway cannot tell a dead connection from a guest that waits, and the write still lands. Hanging up on every connection would
  cure that, but would give I/O errors to clients that do not reconnect, for a fault that should only cost time.
- A write that the gateway itself holds back while it quiesces the disk starts after the snapshot, even if its connection ends meanwhile.

The run of real processes that showed the bug has not been repeated.

## Cost

After such a snapshot, a client with several connections is hung up on, on each but the newest that has an unanswered write.

## Test

*sim* `a_dead_connection_s_write_does_not_land_after_a_snapshot_that_was_taken_without_its_gateway`, `a_broken_connection_s_writes_end_with_what_the_check_before_the_snapshot_has_found`
and `a_guest_that_is_still_connected_has_its_write_answered_after_a_snapshot_without_its_gateway`.
`a_write_does_not_land_after_a_snapshot_although_its_gateway_cannot_know_that_its_connection_is_dead` is expected to fail.

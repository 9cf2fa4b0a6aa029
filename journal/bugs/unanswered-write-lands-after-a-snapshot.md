# An unanswered write can land after a snapshot that lacks it

## How it showed

In the check of the promises, a guest's connections ended while writes waited for a quorum. It reconnected and did not repeat them. Its gateway was then cut off, and a snapshot was taken.
The snapshot had the older data, and reads of the disk afterwards had those writes. Without the snapshot the record is consistent: nothing landed on newer data, and no acknowledged write was lost.

## Cause

A request that has started runs to its end, also after its connection has ended. Later reads and writes queue behind it. A snapshot that is taken while the gateway is reported gone does not, and the gateway
then retries the write in the next generation. [Hanging up on a superseded connection](superseded-connection-waits-for-a-stalled-slot.md) without waiting for its stalled requests makes that likelier for clients with several connections.

## What was tried

Nothing: it was found too late. The gateway should not carry the write of an ended connection into a new generation.

## Cost

None.

## Test

*sim* `a_dead_connection_s_write_does_not_land_after_a_snapshot_that_was_taken_without_its_gateway`, which is expected to fail.

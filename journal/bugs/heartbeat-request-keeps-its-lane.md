# A request for a heartbeat kept its place in a drive's lane for good

## How it showed

We sent `AwaitHeartbeat` in the background for [another fix](last-writes-leave-no-trace.md#attack), and 289 stories failed, those that we read at the queue's invariant. No honest gateway had used that class, but a hostile one could have.

## Cause

A request of a low class takes a place in its lane until the store has finished it. This one never reaches the store, and was missing from the list of such requests.

## Fix

It is on that list now. That costs nothing.

## Test

Any story with a quiet gateway, such as `a_scrub_needs_nothing_of_a_full_file_system`.

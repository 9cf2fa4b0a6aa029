# A connection that was to be hung up on waited for a stalled slot, and held up every other

## How it showed

In the check of the promises, a guest with several connections had one write waiting for a slot with two dead replicas. Its requests for other slots then waited too.

## Cause

The fix for [late writes](late-write-through-a-proxy.md) brought it in. A superseded connection takes no further requests, and the gateway hung up only once all its earlier ones had been answered.

## Fix

It hangs up after 250 ms at the latest. The requests that have started run to their end, and those that the client repeats take effect after them.

## Cost

None.

## Test

`a_connection_that_may_write_no_more_is_hung_up_on_although_one_of_its_requests_is_stalled`.

## Attack

Only read. The time limit goes by the connection's id, so it cannot hit a later one in the same place, and the worker wakes for it. The connection counts as open until its requests end, so they keep their order.

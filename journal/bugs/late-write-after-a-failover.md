# A closed connection's write landed after a failover to a connection that was already open

## How it showed

A client closed one of its two TCP connections, repeated a write on the other and overwrote the block. When a stall ended, the gateway took the old write from the closed socket.
Found by the outside check of cdf07e0.

## Cause

Only a connection's first request put the others in doubt.

## Fix

[the rule for late writes](late-write-through-a-proxy.md) holds between any two connections, whichever is older. Writers are no longer offered several.

## Cost

See that rule.

## Test

`a_late_write_never_lands_on_newer_data_after_a_failover_to_a_connection_that_was_open`, and the story `a_write_that_was_left_in_a_dead_connection_does_not_land_after_a_failover`.

## Attack

The ported script, whose client opens two connections although it is not offered them, fails on the old program and behaves on the new.

# A gateway that was out of descriptors let a closed connection's write land

## How it showed

A client's reconnection over loopback TCP took the gateway's last descriptor, and the old connection's write then undid an acknowledged one.
Found by the outside check of cdf07e0.

## Cause

Each check for a close opened a netlink socket, and a failure counted as a sign of life.

## Fix

[the rule for late writes](late-write-through-a-proxy.md) asks the kernel nothing. The netlink code and its two dependencies are gone.

## Cost

See that rule.

## Test

`a_late_write_never_lands_on_newer_data_after_a_failover_to_a_connection_that_was_open` keeps the old TCP connection open, which is how it looked without a descriptor.

## Attack

The script fails on the old program and behaves on the new. Looking up a client's name needs a descriptor, but a failure makes it a hypervisor, to which the rule applies.

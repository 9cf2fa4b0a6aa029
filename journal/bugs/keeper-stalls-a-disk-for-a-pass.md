# A gateway's restart stalls a migrating guest's disk for a pass over its memory (open)

## How it showed

An independent test of the clients restarted the source's gateway during a pass of 25 s. A read was still unanswered 15 s after the gateway was back.

## Cause

[The keeper](../keeper.md) closes the socket only once QEMU has collected the log, and QEMU reconnects only then.

## Why it stays

Nothing was tried. To close earlier would throw the marks away, and a guest that arrived before QEMU had reconnected would run with wrong memory. To hand the socket to the next gateway takes all of the device's state.

## Test

`a_migrating_guest_is_served_soon_after_its_gateway_s_restart` is expected to fail.

# A write that was sent ahead of its handshake could land on newer data

## How it showed

A client sent its handshake and a write without waiting for an answer, gave up, and overwrote the block on another connection. A proxy then delivered the first connection, and its write landed.
Found by an attack on [another fix](late-write-through-a-proxy.md).

## Cause

[The rule for late writes](late-write-through-a-proxy.md) takes a connection's writes to be younger than its opening.

## Fix

A connection whose requests have arrived before it is let in gets the disk read-only. A client with that habit therefore cannot write in ordinary use, and so has no write to be late.
No single connection is proved safe by that: a proxy could deliver the handshake, and hold the write back until it has been answered.

## Cost

Such a client cannot write. QEMU and libnbd wait for the answer, which tells them the disk's size.

## Test

`a_write_that_was_sent_ahead_of_its_handshake_s_end_never_lands_on_newer_data`.

## Attack

Only read. A request that arrives between the gateway's last look at the socket and its answer is not noticed. Like the held-back write above, that takes a client which sends ahead, and which therefore cannot write in ordinary use.

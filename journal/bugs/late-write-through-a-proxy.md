# Through a proxy or tunnel, a dead connection's write landed on newer data

## How it showed

QEMU reconnected through a relay, repeated a write and overwrote the block. The relay then delivered the old write, and the guest read it.
Shown by the outside check of cdf07e0, and known in part before it.

## Cause

The gateway withheld an older connection's writes until its client showed a sign of life. A relay is alive in its client's place.

## Fix

The probes are gone. The gateway hangs up on a connection that writes bytes which another has written, or a newer one has read, since it was
opened (`core/gateway/src/gateway/reconnection.rs`). A late write was sent after its connection was opened and before the newer write, so the rule always catches it.

Two simpler rules were rejected. Sparing a connection that had made no request when the next was opened misses a first write that is held up, and after a
reconnection the first request is usually a write. Letting only the newest connection write breaks clients whose connections keep to separate parts of a disk.

## Cost

Writable exports no longer offer `CAN_MULTI_CONN`, so `nbdcopy` writes on one connection. A client that overwrites its own data over several connections is hung up on each
time, and waits for the voters as it reconnects; one that cannot reconnect fails. That includes overlapping jobs of fio over TCP. On the Unix socket, the programs in
`[nbd] shared_writers` are exempt. A new connection can be hung up on while its predecessor's leftovers drain, and so can a TCP client whose blocks another program at its address reads.
Each connection keeps at most 1,024 ranges, and none while it is alone. Speed was not measured.

## Test

`a_write_that_a_proxy_delivers_late_never_lands_on_newer_data`, and the stories `a_write_that_was_left_in_a_dead_connection_*`, each with a mutant.

## Attack

The rule's premise failed for [a client that sends ahead of its handshake](late-write-sent-ahead-of-the-handshake.md), which is fixed.
The script that first showed the bug fails on the old program and behaves on the new.

By reading: two connections that overwrite each other cannot both be hung up on for ever, since each hang-up needs a request of the other that was served. One of them can starve, which the guide now says.
A dead connection's leftovers are finite, so they starve nobody. The exemption for fio goes by a name, but only lifts the rule between processes that all have it; a hypervisor that is given that name no longer gets it.

**Superseded by [keys](../keys.md).** What this file leaves open is no longer so.

# A reader at a migration's source let a second VM write under the moved guest

## How it showed

A VM had moved and had not written yet, and its old QEMU had ended. A backup still read the disk at the source. A second VM that started there was let in as the writer.
The moved guest then read that VM's data, with no error. Found by a trial of clients, on real processes.

The fresh seed 400071144 at e61fb9a5 found it too. There the second VM had been waiting to open the disk since before the migration.

## Cause

A new client could join any connection at the source, also one that only reads, and then took the writer's empty place. A client that was in the source's claim already
took it by opening another connection, or by reconnecting after a restart of the gateway. If the destination's hold had expired, the new writer did not bar it.

## Fix

The source admits a new client only beside its writer's connection. While the destination's claim protects the disk, the writer has no successor, and the other clients of the claim only read.
The state machine refuses a list that names a new writer then. After the hold, such a list ends the destination's claim and bars its host.

## What remains

A trial that attacked the fix found that an unnamed VM behind a proxy is refused at the source, if it must reconnect while the destination has a client. That was so before too, unless a reader was connected.
The gateway sees a new connection from a new process of the proxy. It sees the same if the guest has moved, its old QEMU was killed, and a second VM starts there. To admit that one would be this bug again, so both are refused.
`a_guest_without_a_name_returns_to_its_migration_s_source_although_its_proxy_was_restarted` is expected to fail.

## Cost

While both sides have clients and the source's writer has no connection, a new reader at the source is refused too.
A writer that closes the disk at the source then, and opens it again, cannot write. It is refused, or gets the disk read-only if its requests were still waiting. A check of the promises met that, and counts it against V23.

## Test

*stories* `a_reader_at_the_source_*`, `a_guest_that_waits_at_the_source_*` and `a_guest_that_starts_beside_a_reader_after_the_destination_s_hold_bars_the_destination`; *membership* `a_source_gets_no_new_writer_*`.

## Attack

On real processes, a trial ran 111 migrations beside a reader, over the Unix socket, TCP and a forking proxy, while a gateway was killed, stopped or paused, or the proxy restarted. The reader never wrote under a protected guest, and a second VM did only at the address of a killed VM without a name, which is a known issue.
But an unnamed VM behind a forking proxy cannot reconnect to the source while the destination has a client, and gets I/O errors: that was so before, except beside a reader.

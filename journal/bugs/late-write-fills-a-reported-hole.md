# A dead connection's write landed where a newer one had been told of a hole

## How it showed

Found by the trial that checked the promises, on real processes behind a proxy that delays. A client gave a connection up with a write unanswered. On its next one, block status showed a hole there, or no change since a snapshot.
The write then arrived and landed. So a copy that skips holes differed from the disk.

## Cause

A connection may not write what a newer one has read. A block status tells as much as a read, and did not count.

## Fix

It counts as a read of its whole range.

## Cost

A client that asks for block status on one connection, and writes that range on an older one, is hung up on and must reconnect. Another program's questions cost a guest nothing, if the gateway can tell the two apart.

It cannot [at one address or behind one proxy, without names](clients-at-one-address-cannot-be-told-apart.md#why-there-is-no-fix), as a trial showed. `nbdinfo --map` from there looks like the guest on a new connection, so the guest is hung up on at its next write,
as after a copy of the disk from there. It reconnects, or gets an error if it has no `reconnect-delay`.

## Test

`a_late_write_does_not_fill_what_a_newer_connection_was_told_is_a_hole_or_unchanged`

## Attack

On real processes, a trial asked for holes and for changes before an older connection wrote, while its write waited for paused nodes, and at a migration's destination. In 20 trials no write showed where none had been reported.
But a program at the address of a VM without a name counts as that VM, so its `nbdinfo --map` costs the VM its connection at the next write, which is an error without `reconnect-delay`.

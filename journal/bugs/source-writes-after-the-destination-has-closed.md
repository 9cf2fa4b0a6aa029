# An ended guest's write appeared between two reads at a migration's destination that had closed the disk in between

## How it showed

In the simulator. A source was cut off with a write under way, and its guest ended. The destination read the old data, and closed the disk. The source returned and made the write, and the destination's next client read that.
Found by an attack on [another fix](ended-source-writes-behind-the-destination.md).

## Cause

A source [gave such writes up](ended-source-writes-behind-the-destination.md) only if it saw a view in which the destination had a client. One that has been cut off may skip those views.

## Fix

It gives them up for as long as the migration is open.

## Cost

The costs of the earlier fix now apply from the moment when a destination is named. A client that shuts down its sending side can get `EIO` for a write that had to wait. A source that loses its attachment hangs up on writers over TCP and behind proxies.

## Test

*sim* `an_ended_guest_s_write_does_not_appear_while_the_destination_has_closed_the_disk`, with a mutant.

## Attack

Staged in the simulator, which now also shows a gateway a hang-up ahead of the connection's last requests, as the daemon does. The fix, and `take_fenced` with it, broke in six ways: a cancellation, an eviction, a migration that moves on,
a write that waits for the disk's limit, one that is still in the socket, and one on a replaced connection. [One fix](source-writes-after-a-cancelled-migration.md) cures them all, and replaces this one. Its costs again begin only when a destination opens the disk.

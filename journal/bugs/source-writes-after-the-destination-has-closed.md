# An ended guest's write appeared between two reads at a migration's destination that had closed the disk in between

## How it showed

In the simulator. A source was cut off with a write under way, and its guest ended. The destination read the old data, and closed the disk. The source returned and made the write, and the destination's next client read that.

## Cause

A source [gave such writes up](ended-source-writes-behind-the-destination.md) only if it saw a view in which the destination had a client. One that has been cut off may skip those views.

## Fix

It gives them up for as long as the migration is open.

## Cost

The costs of the earlier fix now apply from the moment when a destination is named. A client that shuts down its sending side can get `EIO` for a write that had to wait. A source that loses its attachment hangs up on writers over TCP and behind proxies.

## Test

*sim* `an_ended_guest_s_write_does_not_appear_while_the_destination_has_closed_the_disk`, with a mutant. [A cancelled migration](source-writes-after-a-cancelled-migration.md) is open.

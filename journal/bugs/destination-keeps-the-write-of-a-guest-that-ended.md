# A migration's destination kept the disk for ever, if its guest ended while its first write waited

## How it showed

In a seeded run a guest moved, wrote, lost its connection and ended before the switch-over. With every fault over, no new guest could open the disk on any host.
Found by [a fresh seed](../fresh-seeds.md).

## Cause

The write waited for a switch-over, which counts only while a client is connected there. And the destination could not give up its claim while a write waited.

## Fix

A destination with no client connected drops the waiting writes of ended connections, as a source does. They have not begun, and a guest that reconnects sends them again.

## Cost

None.

## Test

`a_destination_whose_guest_ends_while_its_first_write_waits_lets_the_disk_go`

## Attack

Staged in the simulator, with two findings. The write was dropped only if the destination had no connection, but the daemon keeps an ended one until its requests are answered, and a second client may be reading there.
In both cases the ended guest's write took the disk from the source's running guest, and landed after the source had read or written the block.
A destination now [gives up every write of an ended connection](source-writes-after-a-cancelled-migration.md).
Tests: `a_destination_takes_no_disk_from_a_running_guest_for_the_write_of_one_that_has_ended`, `an_ended_guest_s_first_write_at_a_destination_does_not_appear_after_the_source_has_read`.

If the switch-over was already asked for and another client stays connected at the destination, the disk still moves, without the write. The guest had run there, so the source's must not go on anyway.

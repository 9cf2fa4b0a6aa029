# A migration's destination kept the disk for ever, if its guest ended while its first write waited

## How it showed

In a seeded run a guest moved, wrote, lost its connection and ended before the switch-over. With every fault over, no new guest could open the disk on any host.

## Cause

The write waited for a switch-over, which counts only while a client is connected there. And the destination could not give up its claim while a write waited.

## Fix

A destination with no client connected drops the waiting writes of ended connections, as a source does. They have not begun, and a guest that reconnects sends them again.

## Cost

None.

## Test

`a_destination_whose_guest_ends_while_its_first_write_waits_lets_the_disk_go`

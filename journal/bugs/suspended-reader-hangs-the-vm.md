# A suspended reader hung all of its VM's I/O

## How it showed

`nbdcopy -C 8` read a disk beside its running VM, and was suspended. Every request of the VM waited for as long as that lasted, while status said that every disk was served.
Found by a trial of clients, on real processes.

## Cause

The unread replies of four connections use up a disk's 64 MiB. The worker hung up on stalled clients only if its own 256 MiB were used up.

## Fix

It also hangs up on a disk's connections that have stalled for five seconds, if they alone hold all of the disk's memory and another connection waits for some. One connection cannot hold that much, so a paused VM alone is left in peace.

Rejected: a reserve for each connection. With 64 of them, one disk could use up its worker's memory.

## Cost

The VM waits for five seconds, and again if further connections of the reader then take the memory and stall. The reader loses those connections, and `nbdcopy` then fails.

## Test

*cluster* `a_reader_that_stalls_on_several_connections_does_not_hang_its_disk_s_guest`.

## Attack

On real processes, a trial stalled readers on 2 to 60 connections, with replies of 1 or 32 MiB, beside a writer over NBD, and on eight beside one over vhost-user-blk. No write waited for six seconds or failed, and a suspended `nbdcopy` alone on a snapshot went on afterwards.
A reader that takes only 1 MiB every three seconds from each of eight connections counts as stalled too, and was hung up on.

# Two processes of one host could write one disk by accident

## How it showed

A second VM, or a tool, opened the disk of a running VM on the same host, and both wrote.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

All the clients of a claim could write.

## Fix

A claim names one writer: the first client that opens the disk. Choosing the first that *writes* would let a tool take the disk from a VM that is still booting. Other clients get a read-only export,
and vhost-user-blk hangs up on them. The programs in `[nbd] shared_writers` may write beside each other.

## Cost

The state's format changed. A VM fails to start while another program has had its disk open since before it, and a look at a disk whose writer has just opened it, and has not written, waits for up to a lease.
Programs at one TCP address still count as one client.

## Test

`neither_a_second_vm_nor_fio_writes_the_disk_of_a_guest_on_their_host`, and the story `a_second_process_of_the_host_only_reads_whether_the_guest_is_connected_or_idle`, with a mutant.

## Attack

Read the choice of the writer with named clients, shared writers and reused process ids. A name is a client of its own, so it only reads beside a VM at the same address, and beside fio. Nothing new was found.

# `disk attach` let a replaced VM overwrite its successor's data

## How it showed

After a take-over the old QEMU kept trying. Attaching the disk to its host again lifted the bar, and its old write was acknowledged.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

A bar on a whole host forgot which clients had lost the disk.

## Fix

Every bar keeps those clients. `disk attach` and `gateway readmit` lift only the part that covers the host, and a hypervisor stays barred until its gateway has seen it close or end.
So does any other process after `attach`; after `readmit` it may open the disk again.
Clients over TCP and behind proxies were [dealt with later](replaced-guest-writes-over-tcp-or-a-proxy.md).

## Cost

The state's and the command's formats changed. A long-lived process that lost a disk while it had no connection needs `gateway readmit` to open it again on that host,
with `--force` if it counts as a hypervisor, as `qemu-storage-daemon` does.

## Test

`a_replaced_guest_that_still_runs_writes_nothing_after_its_host_has_been_let_back_in`, and the story `a_replaced_guest_stays_out_when_its_host_is_readmitted_or_has_the_disk_attached`, with two mutants.
The simulator's operator now readmits hosts whose old processes run.

## Attack

At first every process stayed barred after `readmit`. That shut out a long-lived program which had ended its old guest while the gateway was down, and so had no connection to close.
No rule about connections can separate the two: both lose a connection, are refused, fall silent and come back after the readmission, and QEMU is told of the bar in the same words.
Believing every `readmit` would have let QEMU write again. What differs is the program: a hypervisor's process *is* its guest, so its return proves the operator wrong, while a proxy's proves nothing.
The bar now records the readmission, and the gateway believes it of all but hypervisors. The name is looked up for each connection and is no part of the identity, so a failed look-up can only keep a client out.
That left a VM behind a proxy [to a later fix](replaced-guest-writes-over-tcp-or-a-proxy.md).
Test: `a_program_that_outlives_its_guest_opens_the_disk_again_once_it_is_readmitted_and_not_before`.

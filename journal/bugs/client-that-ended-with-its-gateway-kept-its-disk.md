# A client that ended while its gateway was down left its disk held

## How it showed

After a host's reboot its disks stayed held, and the next open elsewhere barred the host.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

A gateway ignored the end of a process that it had never seen running, in case that was a proxy.

## Fix

The end of a listed process always counts as its close.

## Cost

A proxy that ends with the gateway releases its VM's disk, unless the VM has named itself.

## Test

`a_guest_that_ends_while_its_gateway_is_down_releases_its_disk_and_bars_nobody`.

## Attack

Read how an end is recognised. A process id that is reused, or any error but "no such process", only keeps the disk held. The cost was staged with a proxy that ends while the gateway runs:
its VM can come back after another host has written, which is [a known issue](clients-at-one-address-cannot-be-told-apart.md).

# A replaced VM wrote again once its host had joined under another name

## How it showed

Found by a tester of the clients, on real processes. A gateway died and was evicted, and a successor wrote the disk elsewhere. The host was set up again under a new name, with the same socket. The old QEMU reconnected, and overwrote the successor's data.

## Cause

A bar belongs to a host's name. Only clients that name themselves were looked for in other hosts' bars.

## Fix

A hypervisor's process is looked for there too. It is known by its machine's boot and its process id, so it is the same at every gateway of that machine.

## Cost

Nobody reports the end of a process that is barred at a gateway that never runs again. So a later hypervisor with the same process id is refused that disk, until it is restarted.
A client without a name over TCP or behind a proxy [is still a new one](clients-at-one-address-cannot-be-told-apart.md) at another gateway.

## Test

*cluster* `a_replaced_guest_stays_out_although_another_gateway_has_taken_over_its_socket`

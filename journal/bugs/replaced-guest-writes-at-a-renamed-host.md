# A replaced VM wrote again once its host had joined under another name

## How it showed

Found by a tester of the clients, on real processes. A gateway died and was evicted, and a successor wrote the disk elsewhere. The host was set up again under a new name, with the same socket. The old QEMU reconnected, and overwrote the successor's data.

## Cause

A bar belongs to a host's name. Only clients that name themselves were looked for in other hosts' bars.

## Fix

A hypervisor's process is looked for there too. It is known by its machine's boot and its process id, so it is the same at every gateway of that machine.

A tester then gave the old name to another machine, whose gateway took the process for ended and so lifted its bar. Now no process's end counts while its whole host is barred from the disk.

## Cost

Nobody reports the end of a process that is barred at a gateway that never runs again. So a later hypervisor with the same process id is refused that disk, until it is restarted. That now also goes for a host that is barred, until it is readmitted.
A client without a name over TCP or behind a proxy [is still a new one](clients-at-one-address-cannot-be-told-apart.md) at another gateway.

## What remains

To a gateway, a process of another boot has ended. Nothing in a client's identity tells a reboot from another machine. So a machine that gets the old name still lifts the bar once it is readmitted, or if the bar never covered the whole host.
If the disk was never taken, it releases it, and sets no bar. Not believing another boot id would leave every disk of a rebooted host held until an operator takes it.
The cure is to record the machine beside the boot, which changes the log's format and needs an id that cloned hosts do not share. That was not tried.

## Test

*cluster* `a_replaced_guest_stays_out_although_another_gateway_has_taken_over_its_socket`, *sim* `a_replaced_guest_stays_out_at_its_renamed_host_although_another_machine_has_got_the_old_name`

Expected to fail: *sim* `a_replaced_guest_stays_out_at_its_renamed_host_although_the_machine_with_the_old_name_is_not_barred`

## Attack

On real processes, the old QEMU stayed out at the renamed host after an expired hold, a plain `readmit`, a removal and re-creation, a `disk migrate` to that host, and as the reader of a replaced snapshot. New clients got in, and a VM whose disk nobody had taken went on. But it wrote again if its host's old name had first gone to a machine with another boot id, whose gateway takes the process for ended.
That is now fixed [while the old name is barred](#what-remains).

On real processes, the old QEMU stayed out at its renamed host although a machine with another boot id had the old name. After an eviction, a new VM got in once the host was readmitted or the disk attached to it, also if the old VM had ended during the bar or the gateway was down at `readmit`. No write of an old VM that still ran was answered.

**Superseded by [keys](../keys.md).** What this file leaves open is no longer so.

# One close released the disk of a VM that had another connection to come back

## How it showed

A gateway restarted under an idle QEMU, which then opened its disk as a second block device and dropped that. Another host wrote the disk. The first device reconnected, read those data with no error, and wrote.
Found by a trial of clients.

## Cause

A claim lists clients, and not connections. Any connection of an awaited process counted as its return, and that connection's close as its last.

## Fix

A hypervisor's process that is awaited stays so until it ends. Neither a count of connections nor a write tells a device that is back from a new one.
It is also awaited if the gateway hangs up on one of its connections while another is open.

The gateway looks for ended processes every 200 ms, and now once more as it stops. Otherwise a host that shuts down would keep the disks of its last VMs.

## Cost

After a restart of its gateway, a VM that gives a disk up and runs on keeps that disk until `take-over`. If it loses the disk, it stays barred until it ends or gets `readmit --force`.
That goes for `qemu-storage-daemon` and `qemu-nbd` too. When such a process ends, its disk is free up to 200 ms later than before.
The same holds for a snapshot. A QEMU that lives through a restart with `d@last` open, and then closes it, is refused the next `d@last`. Give each snapshot a new name, or start a new process.

## What remains

Any other client still counts as closed at its next close. The gateway cannot see the end of one that is known by its name or address, and another local program may serve one guest after another.
Every such client that had ever reconnected would keep its disk until `take-over`.

## Test

The stories `a_hypervisor_that_has_lost_a_connection_keeps_its_disk_until_it_ends_although_it_closes_another` and `a_hypervisor_keeps_its_disk_if_the_gateway_hangs_up_on_one_connection_and_the_other_closes`.
`a_client_that_is_no_hypervisor_keeps_its_disk_although_it_closes_one_of_two_connections` is expected to fail.

## Attack

A trial ran 13 scenarios of the audit, which all passed, and 411 migrations with QEMU under 383 faults, with no wrong read. All 16 VMs that were started again at once got their disks. None of 96 disks was held after its host's shutdown.
The trial found the cost for snapshots, and that [commands were refused just after a VM had ended](commands-refused-after-a-vm-has-ended.md).

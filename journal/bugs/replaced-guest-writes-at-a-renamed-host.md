**Superseded by [keys](../keys.md).** What this file leaves open is no longer so.

# A replaced VM wrote again once its host had joined under another name

## How it showed

Found by a trial of the clients, on real processes. A gateway died and was evicted, and a successor wrote the disk elsewhere. The host was set up again under a new name, with the same socket. The old QEMU reconnected, and overwrote the successor's data.

## Cause

A bar belongs to a host's name. Only clients that name themselves were looked for in other hosts' bars.

## Fix

A hypervisor's process is looked for there too. It is known by its machine's boot and its process id, so it is the same at every gateway of that machine.

A trial then gave the old name to another machine, whose gateway took the process for ended and so lifted its bar. Now no process's end counts while its whole host is barred from the disk.

That left a machine that is not barred. So half of a process's `boot` is now a hash of `/etc/machine-id`, and a gateway takes only its own machine's earlier boots for ended.
An id counts only if its file is older than the boot, so a host that makes a new one at each boot still releases its disks. And that half is left out when identities are compared, so a barred process stays barred if its machine gets a new id.

## Cost

A host that comes back as another machine, or with a new machine id after a reinstallation, no longer releases the disks that its VMs had open. They stay protected until `disk take-over` or `gateway evict`, and then need `readmit`.
So does a reboot after which the id's file is written again or is empty, and a clock that is wrong when the gateway starts can have the same effect.
The boot's hash has 16 bits instead of 32. After one reboot in 65,536, a process that has an old client's process id is taken for it. No encoding changes, but a field's meaning does, within formats that were never released.

Nobody reports the end of a process that is barred at a gateway that never runs again. So a later hypervisor with the same process id is refused that disk, until it is restarted. That now also goes for a host that is barred, until it is readmitted.
A client without a name over TCP or behind a proxy [is still a new one](clients-at-one-address-cannot-be-told-apart.md) at another gateway.

## What remains

A gateway still takes another machine's process for ended if both machines have one id, as clones can, or if the process's machine had none that was older than its boot. The same goes for one pair of machines in about 30,000, whose hashes collide.
The new machine then lifts the bar once it is readmitted, or if the bar never covered the whole host. If the disk was never taken, it releases it, and sets no bar.
It sees just what it would see after a reboot. Not believing that would leave every disk of such a host held after each reboot, until an operator takes it. The firmware's id would tell more machines apart, but only root can read it, and that was not tried.

## Test

*cluster* `a_replaced_guest_stays_out_although_another_gateway_has_taken_over_its_socket`, *sim* `a_replaced_guest_stays_out_at_its_renamed_host_although_another_machine_has_got_the_old_name`

*cluster* `a_replaced_guest_stays_out_at_its_renamed_host_although_another_machine_has_the_old_name_and_is_not_barred`, and `a_rebooted_host_releases_its_disks_even_if_it_makes_a_new_machine_id_at_each_boot` for what must not change

Expected to fail, for machines that cannot be told apart: *sim* `a_replaced_guest_stays_out_at_its_renamed_host_although_the_machine_with_the_old_name_is_not_barred`

## Attack

On real processes, the old QEMU stayed out at the renamed host after an expired hold, a plain `readmit`, a removal and re-creation, a `disk migrate` to that host, and as the reader of a replaced snapshot. New clients got in, and a VM whose disk nobody had taken went on. But it wrote again if its host's old name had first gone to a machine with another boot id, whose gateway takes the process for ended.
That was first fixed while the old name is barred.

On real processes, the old QEMU stayed out at its renamed host although a machine with another boot id had the old name. After an eviction, a new VM got in once the host was readmitted or the disk attached to it, also if the old VM had ended during the bar or the gateway was down at `readmit`. No write of an old VM that still ran was answered.

Nobody has attacked the later use of the machine id yet.

On real processes, the old QEMU now stayed out at its renamed host although another machine had the old name and was readmitted, in five variants, and a plain reboot still released its disk. But a host whose `/etc/machine-id` is written again in the new boot, even with the same id, keeps its disks until it is evicted, which is new; so does one that crashes under the earlier program and comes back with this one. A gateway that goes back to the earlier program takes its running VMs for ended, so that one went on after another host had written its disk.
The last two take a program from between two commits that no release had.

We mended the first by comparing with the present id, whatever its file's age, and then undid that. Another trial showed that it let the replaced VM write again, in 3 of 3 runs, if the other machine was a clone that writes its id at each boot.
The two cases look the same to the gateway. So the wait stays, as a cost. The case that we had added to the test of reboots went with that change.
Two tests fail if the change is made again: `a_replaced_guest_stays_out_at_its_renamed_host_although_a_machine_that_has_just_written_its_id_has_the_old_name`, and for the wait `a_host_that_writes_its_machine_id_again_as_it_boots_keeps_its_disks_until_it_is_evicted`.

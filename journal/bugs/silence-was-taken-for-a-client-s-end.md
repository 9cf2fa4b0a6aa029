# Silence was taken for a client's end

## How it showed

Outside testing removed the token of a running VM on NVMe, and started another VM on that host. A migration from there was refused, as it should be. After `gateway restart` it was allowed, and the old VM's destination overwrote the new VM's data.
A second script paused a VM on vhost-user-blk and gave QEMU `yank`. Another program then wrote with the VM's token, and the VM went on unaware.

## Cause

An end was the default. A removed token's client counted as done once it had no connection, even if the gateway itself had hung up. A stopped vhost device counted as a close, and so did the end of an NVMe queue, which a reset causes too.

## Fix

`core/admission` can make the two reports of an end only from an `Evidence`: a process's end, or a goodbye. Front ends report only whether they saw their protocol's goodbye, and the trait has no default for that.

- NVMe's goodbye is the controller's shutdown. Linux sends it on the admin queue after it has closed the I/O queue, so it reaches the worker apart from the connection. A removed token's host can still say it.
- A hypervisor on NBD must send `NBD_CMD_DISC` with a plain name too.
- From format 5, the state takes such a report at its word, whichever gateway process makes it. A host may have 256 unseen tokens on record for a disk.

## What was left as it was

- A listed program that is no hypervisor still says goodbye by closing its socket. libnbd closes in that way, and a lapse would refuse each script that opens its disk again after a roll-back.
- A VM on vhost-user-blk whose process the gateway cannot see has no evidence but its stopped device.
- We first also dropped the comparison of sessions from the check before a migration back. That refused `a_guest_behind_a_proxy_can_migrate_back_once_its_source_has_closed`. The comparison only decides whether the command or the destination is refused, so it stays.

## Cost

A migration from a host needs `gateway readmit` if an unseen client's token was removed there before its goodbye. A disk that was unplugged from a VM on vhost-user-blk holds up another VM's migration from that host while the first VM runs, as with plain names. A VM that gets the disk again is exempt. We first exempted any process, and `a_vm_migrates_although_an_earlier_one_has_lost_its_volume_and_runs_on` showed that a program may serve two guests.

## Tests

Each failed before the fix: `a_replaced_guest_that_is_unseen_holds_up_a_migration_however_it_has_lost_its_connection`, `a_host_that_resets_its_controller_may_still_run_its_guest_until_it_shuts_one_down` and `a_paused_hypervisor_that_shuts_its_socket_keeps_its_token_to_itself`.
The seeds' check that no end is logged for a running client had left unseen tokens out. With them, it failed 9 of 591 seeds of the old code.

## A host that has crashed

A mapped device says no goodbye when its host loses power, so the drivers would have needed `gateway readmit` after each evacuation. From format 5 its attachment records the machine's boot, and a loser of another boot than the writer's holds up no migration that names its source.
Test: `a_replaced_guest_on_a_mapped_device_holds_up_a_migration_only_until_its_machine_reboots`.

## Found meanwhile

An independent test of 0.4.0 found two more results of taking an NVMe reset for a close, both under Linux 6.12. A migration's source was refused its own token after a reset, and an eviction beside a stopped gateway recorded no replaced VM. The fix above cures both.

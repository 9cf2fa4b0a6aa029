# Clients are refused or fail with nothing lost (open)

## How it showed

Independent tests of the clients and drivers found the first two, and a review of the journal listed the rest. No cure was built for any of them. This file says why.

## Open

| Bug | Why it stays | Expected failure |
| --- | --- | --- |
| A running VM that has lost a connection gets no new disk under a name that it has given up. | In another run, the VM's old device is idle and has not reconnected. The connection that closed was a second device, and the one that now opens is the old device's. The gateway gets the same bytes, and must refuse that run. | `a_guest_that_has_lost_a_connection_gets_a_new_disk_under_the_name_of_one_that_it_has_closed` |
| A token that has lost a connection is refused the dirty bitmap of a later snapshot of the same name. | In another run, the last night's backup reconnects through a proxy, and the blocks that it has yet to copy would turn clean. A gateway tells the two apart only for a listed program on its Unix socket that ends while it is connected. | `a_token_gets_the_next_night_s_dirty_bitmap_after_a_backup_that_was_killed` |
| QEMU fails requests once its `reconnect-delay` is over, and old releases of libvirt and Proxmox give it none. | No process of Paddock has the socket then. A keeper for NBD would have to hand a half-read request to the next gateway, which was not tried. | `a_request_waits_for_its_gateway_although_qemu_s_reconnect_delay_is_over` |
| Without a keeper, QEMU can abort if its gateway is killed as it turns the log on. | The keeper is the cure, since only another process can keep the socket open. | `qemu_runs_on_without_a_keeper_although_its_gateway_ends_as_a_migration_begins` |
| A hypervisor on vhost-user-blk is not told why it is refused. | The protocol has no message for that. Over NBD the gateway sends the reason, which libnbd's tools do not print. | `a_hypervisor_that_is_refused_its_disk_is_told_which_gateway_has_it` |
| A host with 64 absent names admits no new one. | That bounds what a hostile gateway can add to the state. [A plain `readmit` ends it](readmission-lets-a-replaced-guest-in.md). | `a_host_with_64_revoked_names_admits_a_new_one_without_an_operator` |
| A client that goes unseen keeps its disk. | It looks like an idle VM, which is promised its disk. | `a_disk_is_free_although_its_client_has_gone_unseen` |

Four more have files of their own: [a name that moves](name-that-moves-revokes-itself.md), [a successor that is hung up on](successor-is-hung-up-on.md), [an ended guest that moves its disk](ended-guest-s-switch-over-is-not-withdrawn.md) and [a paused VM's migration](vhost-migration-loses-reads.md#attack).

## No bugs

| Case | Verdict, by reading |
| --- | --- |
| A migration's source that closes its only connection is refused when it opens the disk again. | The disk moves when its source closes, as promised. The standby's case [is fixed](standby-is-revoked-by-its-own-close.md). |
| After a named destination was killed, another try needs `--cancel` or the end of the hold. | A name is promised to keep its place unless it sends `NBD_CMD_DISC`. The guest may run there, behind a broken network. |
| An epoch waits while a gateway fetches the catalogue for an NBD list. | It waits for the transfer alone, and for no fault or timer. The names of 40,000 disks are about a mebibyte, so the wait should be short. It was not measured. |
| QEMU from 10.1 on fails a migration whose socket has closed. | The guest then stays at its source with its right memory. That release was not run. |
| Without `CAP_SYS_RESOURCE`, a mapped disk may hang when memory runs out. | The package grants it, and the guide requires it elsewhere. Linux has no other way to exempt a process from waiting for its own writes. It was never seen. |

# A VM that had lost its disk got it back by migrating

## How it showed

A review of the known bugs listed it. `disk migrate` was refused only until another client had opened the disk. The old VM's destination then became the standby, and its first write took the disk from the rightful VM.

## Cause

A destination has a new key, and the cluster cannot see whose memory it receives.

## Fix

The API refuses `disk migrate` while the disk has a revoked key that is neither seen to have ended nor [called stopped](readmission-lets-a-replaced-guest-in.md) by an operator. Keys at the destination do not count, since no VM migrates to its own host.
The command first waits up to three seconds for a running gateway to report such an end. Before format 3, only the keys of a barred host count.

That first fix left `attachment create --standby` out. An independent test of the fix migrated a replaced QEMU with such a token, and it overwrote its successor's data.
Both commands now share the wait and the check. The drivers always ask for a standby, so a token is checked only if the disk has a guest on another host. A repeat that finds its token begins no migration, and passes.

An option that names the source was rejected at first, since scripts would not pass it. That was wrong. Independent tests got past the check with a token, a rename and a readmission.
They also showed it refusing innocent VMs: one that Proxmox had recovered, and those of a disk with a killed named source, or with a client of an earlier disk of its name.

## The second fix: one rule

A disk migrates only if no client that has lost it may run on the host that the guest leaves. `--from` names that host, which must have the disk. Without it, the guest may leave any host but the destination.
Since an innocent caller now has a cheap answer, the check without `--from` can err on the safe side:

- A readmission excuses nobody.
- A renamed disk counts every revocation from between its creation and its renaming, unless that is known to be another disk's.
- The state notes each host at which a token's client has lost a disk. The event `WatchTokens` turns that on, so older logs replay as before. The API sends it in place of its first barrier.

The drivers repeat a refused request with the writer's host, since a platform migrates only the VM that it knows. Proxmox says which host that is.

A free disk needs no command. But QEMU's arguments say that it is to receive a guest, so its gateway refuses it while another host has a revoked key.

An independent test of this fix found three mistakes, which are mended. A token that was lost beside a standby was not noted. Before format 3, a readmission did not excuse a killed name.
And a process from an earlier PID namespace of the same boot passed for a running one for ever.

## The third fix: the loss stays with the disk

That test also got onto a free disk after a rename, after the loss of a token, within one host, and by a save and a restore. A source that a migration with tokens had left behind got onto a busy one.
The cause was the same each time. The gateway asked for a revocation under the disk's present name at another host, and a revocation does not cover tokens, or outlast a process, a name or a readmission.

Now a hypervisor with `-incoming` gets a disk that a guest has lost only as a migration's standby, or after `readmit --force`.

- The state notes the hosts of such losses by the disk's id, and gateways get them in their excerpts. Only a forced readmission removes one. The event `WatchLosses` turns that on, in place of `WatchTokens`.
- The gateway reads the arguments of the process on its socket whatever key that shows, and no longer exempts its own host. `disk migrate` of a free disk announces nothing, since no rightful guest can be on its way.
- A token that ends under its client is revoked like any other key, until its gateway has no connection of it. If only a later process of that gateway says so, the guest may merely be idle, and the loss is noted for good.
- A process that has written any disk has its guest already. So a disk can be plugged into a VM that once arrived by migration, which the second fix had refused.
- A token's client on vhost-user-blk counts as closed if it had stopped its device. Otherwise each removal of such a token would be a loss.

An independent test of this fix restored a saved VM as the standby beside its successor, and another that had been the destination of a cancelled migration. A migration without `--from` now heeds the noted losses too, and a standby's loss is noted.
`-loadvm` and Proxmox's `-loadstate` now count like `-incoming`.
That test also killed a QEMU with a token. The token's removal then counted as a loss, and a replaced guest could arrive as that token's awaited client. The end of a listed program now closes its token's use.

| Other cure | Why not |
| --- | --- |
| Refuse every new key until the loser's host is readmitted. | A take-over exists so that the next VM can start. The operator would have to vouch for a host that is only cut off, and that word would then let the old VM in as before. |
| Note every migration's source for good. | The restore of any VM that has ever migrated would need a command, with no fault at all. |
| Keep a token revoked after its gateway's restart, until a readmission. | After a host's power cut, no driver could migrate a disk that had got a new token there. |

These were only reasoned through.

## Cost

A disk that a guest has lost needs `--from` until a forced readmission, and for good if its host had crashed. The restore of a saved VM needs `readmit --force` once after each loss. So does a disk that is plugged into a migrated VM which has written nothing since its gateway started.
Each open on a Unix socket reads up to three more files in `/proc`, and each write reads one more flag.

## What remains

In each of these pairs, every process of Paddock gets the same messages, and the second run must be served.

- The disk is free, and the destination comes over TCP, through a proxy or through the kernel, or loads its guest in a way that its arguments do not show. It receives the old guest, or it starts a new one.
- A token is removed while its client has no connection, the next VM starts on the same host, and `--from` names that host. The old one is idle and is then migrated, or it has ended and the new one is.
- The caller names a source that is not the one, or migrates the old guest within the host that it has named as the destination. Or it migrates the rightful guest, as it has said.
- An operator forces a readmission. Then the replaced guest is restored, or its successor is.
- A migration's source ends, and later its destination ends. One of them was saved before that, and is restored.

[The fourth fix](#the-fourth-fix) deals with the variants that no pair covered.

## Test

*cluster* `returning_guests.rs`, of which the known issues name those that are expected to fail, and *sim* `a_replaced_guest_does_not_migrate_to_its_disk_while_that_is_free`.
Also in `ownership.rs`, the tests from `a_disk_is_not_migrated_while_a_guest_that_has_lost_it_may_run` to `a_renamed_disk_is_not_migrated_while_a_guest_that_has_lost_it_may_run`, and the last case of the Proxmox plugin's `vms.t`.

## Check of the proof

An independent review (model-labelled, by reading) has checked the first three pairs as they stood before the third fix, and they hold over NBD. It noted that on vhost-user-blk, the rings would also show a hypervisor with unknown arguments that its guest has run before. The fourth fix uses that.

## A saved guest at its own host

An independent test of the fixes saved a replaced VM, migrated the disk to the host where it had lost that, and restored it there. The rule had left the destination out, since no guest migrates to its own host.
234b9302 dropped that exception, but then a rightful migration back to a former source needed `--from` too. Now only a loss against a guest's will counts at the destination.
`a_guest_that_was_saved_at_the_destination_of_a_cancelled_migration_is_not_restored` failed without it.

## A revoked token that never went

No seed had proposed `WatchLosses`, so none met these rules. Once they did, one in twelve broke an invariant: a revoked token whose client ended became `Idle`, like a valid one, and stayed on record for ever.
It is now forgotten. The seeds' own tests fail without that.

## The fourth fix

[A review of the proofs](../checked-proofs.md) listed the variants with neither a proof nor an attempt. Each test below failed without its cure.

| Variant | Cure | Test |
| --- | --- | --- |
| An arrival under a name or token that is awaited | The host notes the process beside the key, and only that one may come back. | `a_token_that_is_awaited_lets_its_own_hypervisor_back_in_and_no_other_that_receives_a_guest` |
| `snapshot-load` on vhost-user-blk | A ring that starts neither at zero nor where it had stopped shows a loaded guest. On a lost disk, that gets [the flag](vhost-migration-loses-reads.md) of wrong memory. | `a_guest_that_is_loaded_from_a_snapshot_of_qemu_s_is_served_only_if_none_has_lost_its_disk` |
| Before format 3, the process ends or the disk is renamed | A barred host does not report that end, and the renaming is refused. A gateway no longer asks for another host's bar, which its excerpt never had. | `a_replaced_guest_that_was_saved_is_not_restored_before_format_3` |
| The format rises | `WatchLosses` turns each bar into a noted loss. The leader proposes it right after the rise. | `a_loss_from_before_format_3_still_counts_after_the_rise_and_a_readmission` |

Having the rise itself note the losses would close the moment between the two events. But that changed the digest of a stored state, which a test forbids.

**Cost.** A token's first request now waits for its note. Before format 3, a revoked name, or a process of a host that has crashed, keeps saved VMs from its disk until the rise.

Three more cures were built, and 9aedbe29 took them out. Each refuses rightful guests where a promise says that they are served.

| Variant | Attempt | What it broke |
| --- | --- | --- |
| A migration's old source is saved and restored. | 1d42ef79 noted each source as a loss. | "A VM can migrate back with no further command", in three tests. No VM that had ever migrated could be restored either. |
| The host has no note of an awaited key. | b3694b93 refused every such arrival. | A gateway's restart is only a pause. The rightful guest was cut off, and 0.2.0 wrote no notes, so its upgrade would do that too. |
| Before format 3, a token is lost, or the host is readmitted. | 12c4b3e1 refused every restore in that format. | A program that follows 0.2.0's manual keeps working. No VM could be restored, with no fault and no command to lift that. |

The rings miss a load if the gateway has restarted since its QEMU started paused. The gateway then gets the same messages as from a QEMU that reconnects with a guest of its own, though the host could have noted which of the two had started a device. That note was not built. 4df28d6d refused both, which cured this case, and stopped the rightful guest at each restart of its gateway.
They also miss one that leaves every ring at zero or where it had stopped, which is what a reset or a pause shows. No test has that case, nor a destination on a mapped device.

## The rightful guest

Its restore needs `readmit --force` once the disk has been lost. In one run, A loses the disk and is saved, and B runs and is shut down. In another, A loses the disk and is killed, and B runs and is saved.
A save shows nothing to a gateway that a pause and an end do not. So a hypervisor with `-incoming` then meets the same cluster in both, and must be refused in the first. A cancelled migration's two sides give the same pair.

## A readmission under the disk's new name

A revocation stays under the name that it was made with, so `readmit HOST --disk NEW` did not lift the refusal of `--from`. Lifting those of other names could lift another disk's.
The refusal now names the old name, where it had asked for the whole host. Test: `the_readmission_that_a_refusal_names_lets_a_renamed_disk_migrate`.

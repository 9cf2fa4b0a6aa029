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

## Cost

A disk whose host has ever crashed under it needs `--from` for good. A saved VM is restored with `-incoming` too, and so waits for the readmission of such a host. So does a disk that is plugged into a VM which once arrived by migration. Each open by a hypervisor reads one more file in `/proc`.

## What remains

In each of these pairs, every process of Paddock gets the same messages, and the second run must be served.

- The disk is free, and the destination shows a name or a token over TCP, or has arguments that Paddock does not know. It receives the old guest, or it starts a new one.
- The disk is free, the old host's gateway is down, and the operator has readmitted it. Its VM runs on and migrates, or it has ended and a saved VM is restored.
- A token is removed while its gateway is down, and the next VM starts on the same host. The old one is idle and is then migrated, or it has ended and the new one is.
- The caller names a source that is not the one.

A gateway could tell some variants apart, such as a token's client on its own socket that still runs. The state has no place for that, and it was not built.
That test also got onto a free disk after a rename, and after the loss of a token, since a gateway's excerpt has neither. Nor is a token noted that ends with its side of a migration. A migration within one host, and a save and a restore, also got onto a free disk. No cure was tried for these.

## Test

*cluster* in `ownership.rs`, the tests from `a_disk_is_not_migrated_while_a_guest_that_has_lost_it_may_run` to `a_renamed_disk_is_not_migrated_while_a_guest_that_has_lost_it_may_run`, and the last case of the Proxmox plugin's `vms.t`.
`a_replaced_guest_does_not_migrate_to_its_disk_while_that_is_free` and `a_disk_is_not_migrated_from_a_host_with_a_guest_that_has_lost_its_token` are expected to fail.

## Check of the proof

An independent review (model-labelled, by reading) has checked the four pairs, and they hold over NBD. They do not cover the variants for which no cure was tried, nor a destination on vhost-user-blk, whose rings show that its guest has run before.

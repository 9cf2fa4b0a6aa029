# Attacks on keys, tokens and the keeper

The question was whether the rules of [keys](keys.md) hold on real processes, when they are used as an operator would. The attacks were written
apart from the rules, from the manual. They were throwaway scripts on `paddock dev` clusters of three nodes, with a debug build, QEMU 10.0 and emulated guests.

No replaced client wrote, no guest got wrong data, and no process panicked.

## What did not hold

| Finding | Cause | Outcome |
| --- | --- | --- |
| A restarted gateway made no vhost-user socket for a new token, in 4 of 4 tries. QEMU then waits for ever. | The server skipped its look at the view whenever its folder had changed too, and only that look arms the next wake-up. At a start with a socket in the folder, both come together. A hypervisor that connects hides the fault, so it showed only when a VM migrated back to an idle host. | Mended, with a test. |
| `attachment create` without `--standby` returned a left-over standby's token. A VM that was started with it took the disk from the running one. | A repeated `create` compared only whether both tokens were read-only. | Mended, with a test. |
| A nightly backup with one read-only token was refused from the 17th night on, after one lost connection on the first. It was told of an earlier snapshot that had never existed. | A key that has lost a connection keeps the record of every dirty bitmap that it asks for, up to 16. A token never proves that its client has ended. | The limit stays, and is [a known issue](../docs/known-issues.md#waits-that-are-the-price-of-a-right-answer) with a test. The message and the manual now say what to do. Forgetting the oldest record was rejected unbuilt: a connection that comes back late would get a wrong bitmap. |
| `disk info` and `disk export` called a token a client that may reconnect. `attachment list` refused a snapshot's name, and showed nothing for a mistyped host. | | Mended, with a test. |
| The manual said that only a killed name fails to close, and that only a removal or a take-over ends a token. | fio sends no `NBD_CMD_DISC`. A migration, a forced removal and `accept-loss` end tokens too. | The manual is mended. |

Left as they are:

- libnbd's tools do not show the reason for a refusal. The gateway's log has it.
- A token can be created for a gateway whose credential is revoked.
- `disk import` takes a tar archive in the V7 format, which has no signature.
- A migration whose named destination was killed needs `--cancel`, or the hold's end, before another try.
- Without a node's credential, the hint says to start the silent voters even when all run and await `force-quorum`.

## What held

**Random operators.** On each of six disks, clients with plain names, names and tokens came, read, wrote, closed and were killed, and reconnected as QEMU does. An operator created and removed tokens,
began, cancelled and finished migrations, took over, readmitted, rolled back, and removed and re-created the disk. Meanwhile gateways and nodes were killed, stopped, paused, evicted and, in four runs, cut off.
No read may be stale, no client that has written may find another's data or write after it, and afterwards no request may hang and the disk must be usable.

Nine runs of 100 to 110 s, with about 21,000 steps, found nothing. Two more ended on faults of the script: it left a disk detached, and it did not expect a client that was admitted only after a roll-back.
The check was first too weak. A control that calls `readmit --force` under running clients went unnoticed, because a client that had reconnected after an error was excused.
Once names and tokens were no longer excused, and disks were taken more often, the control failed within 9 s. Only one complete run had that stricter form.

**Migrating guests.** A boot sector keeps reading and writing 61 blocks through the BIOS. It checks each read against its last write, and checks the buffer again a round later.
On commit d397aac3 that guest stopped or counted an error in its second migration with a killed gateway.

| Migrations | Faults during the copy | Errors in the guest |
| --- | --- | --- |
| 83, over NBD and vhost-user-blk, with plain names and tokens, among three hosts | either gateway killed, stopped or paused; no quorum; `migrate_cancel` | 0 |
| 33 over vhost-user-blk, half with a second disk | the keeper killed or paused, before or during the copy; the gateway ended; then a cancellation, a dead destination, a pause of the VM or a restart | 0 |

**By hand.**

- `qemu-img`, `qemu-io`, `nbdinfo`, `nbdcopy` and fio one after another on two hosts, between snapshots and roll-backs. 160 names in a row over TCP.
- Racing `attachment create` and `remove`. Names with `~`, `/`, spaces, 4,000 bytes or bad UTF-8. The longest disk and snapshot names as a token's socket.
- A VM that keeps its name through four migrations. A left-over migration, which the next writer ends. A token that is removed while its paused gateway has a write queued.
- A second VM over vhost-user-blk, on either host and without a quorum. A taken VM that keeps reconnecting beside its successor.
- Eleven kinds of image, seven compressors, archives, pipes and devices for `import` and `export`. Stores that were moved, replaced by a copy or unlinked, and put back.
- `status`, `epochs` and `force-quorum` without a quorum, with a node's credential and without.

Not tried: the keeper under systemd, a gateway without root's rights, a kernel NBD client, a real reboot, and a Linux guest.

## An old hang, explained

Before keys, one run under random faults had a migration's source whose writes waited for ever, while its reads went on and its gateway logged no slow request.
The first guess was a write that was stuck in a front end. But the record shows that every write waited from the source's reconnection on.

The old rules gave a source the disk read-only if it reconnected beside a destination while its earlier requests still waited. libnbd refuses to send a write to such an export,
and the recorder took that refusal for a broken connection. A short script shows the read-only export on d397aac3. With keys the same script gets the disk back writable, since only a read-only token is ever a reader.
Four runs of that scenario then held, the same seed among them.

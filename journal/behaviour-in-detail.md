Superseded by [the manual](../docs/README.md), whose pages now have the cases that an operator can meet. Some cases below no longer hold.

# Behaviour in detail

The manual had grown to 29,000 words, since each feature's page listed every case that its tests cover. A reader who followed a guide met the rare cases before the next step.
The guides now keep each task, each limit that a user plans for, and each warning about data. These are the cases that they leave out. All held when they were moved here.
The design's cases are in [the rules in detail](rules-in-detail.md).

## [Operating](../docs/operating.md)

- A disk's used bytes are `unknown` while some slot has no replica that answers and has caught up.
- A broken link shows only once the nodes are reserved, which is why such a refusal of `maintenance begin` needs `maintenance end`.
- A resumed `maintenance roll` asks before it repeats a node's command, since that may have queued a reboot already.
- Stand-ins give their space back once the wave has caught up. Lost copies are made before other moves.
- A host that joins under an existing node's name replaces that node, and the former host stops.
- The node's service waits until the data folder is mounted. `paddock-keeper.service` runs only during a migration.
- Before rolling back to an old package, start any node that is down.

## [Status codes](../docs/runbooks.md)

- The codes never change. Before `status` says "three copies", it waits for each host with a disk to report on its latest writes.
- `ROLLBACK_SEEN`: the gateway that saw it counts none of that node's answers. A mere restart would pass the node's drives for complete.
- `DRIVES_UNVERIFIED`: `accept-loss --node` removes an absent node and fills an empty one. `--whole-copies` removes none.
- `LINKS_BROKEN`: no slot moves. But a node that reaches no other zone gives up its seats in disks that get a snapshot, until it is mended. Those have two copies meanwhile. If two hosts name only each other, either may be at fault.
- With more than twelve nodes, each host probes only a sample. One broken link between two otherwise sound hosts may then show only once a request uses it.
- `DRIVES_SLOW`: a drive is judged only while it serves guests. If fewer than three have its size, it is compared with all.
- `WRITES_MISSED`: one gateway holds up `wait` and `roll` only until the grace period has passed and all nodes have compared their copies, for which a large cluster may need a longer `--timeout`.
- `BLOCKS_LOST`: `paddock wait` fails, and so does `disk recover` if the older data has rotted too. A copy that its drive cannot read may come back. So a flattening, or the removal of that node, waits until the drive reads it or is replaced.
- A store leaves up to 1 GiB of its file system free. Its file never shrinks, and freed space is used again inside it. A node goes on with a full ext4 or XFS, but a drive stops on a full ZFS or a full btrfs with a snapshot. So do not snapshot a store on btrfs, and run `chattr +C` on a folder before you copy a store into it.
- A store holds at most 64 Mi objects.

## [Drives](../docs/drives.md)

- The node tries a failed drive again after two seconds, and ever more rarely if it keeps failing. A drive that hangs counts as away after five seconds.
- A drive that has grown is opened again as soon as no other drive is away. A mapped disk is refused as a drive.
- Linux cannot end a thread that waits for a dead device. A node that is stopped releases its other drives anyway, so its next process can start. After SIGKILL, that must wait until the kernel gives the device up.
- `--erase` refuses a drive that may have the last good copy of anything. A node's last drive goes only with the node.

## [Disks](../docs/disks.md)

- A label's key has up to 128 letters, digits, `.`, `_`, `-` or `/`. Dates are in UTC, by the clock of the node that took the command.
- Each page shows one moment, so a disk that is renamed between two pages can be missed or come twice.
- After a rename, a client that had lost its connection is refused under the old name, also once another disk has that name. A host's bars stay with the old name.
- A restored disk's former clients and tokens stay out. Time without a quorum does not count towards a stay in the trash.
- An early purge takes some seconds, and a guest that fills the last quarter of a drive sooner gets `ENOSPC`.
- The data that clones read is freed when the last of them is purged or flattened.
- `paddock status` and `accept-loss` call a removed disk that still has data `NAME:ID`.

## [Snapshots and clones](../docs/snapshots.md)

- Disks that are taken together each pause until all have finished their writes in flight. If one has not within a second, the others go on and the command tries again, until its `--timeout`.
- A clone of a disk is *unfinished*, and does not open, for as long as a snapshot would wait. Its origin cannot be grown, rolled back or removed meanwhile.
- The nodes do a flattening, and read only the data that is stored. It waits while the cluster is full.
- Where a clone has not been written, a read takes up to two round trips, however many clones lie beneath it.
- The first write at a migration's destination is held up for some milliseconds. Opening or reading there never moves the disk, and the source's gateway may restart or hang meanwhile.
- After a migration, a disk that the guest has not written is still `migrating to` its new host in `paddock disk info`. It moves when the old QEMU ends, which `disk migrate --finish` confirms.

## [Backups](../docs/backup.md)

- A named pipe works like `-`. A backup that is followed by further bytes is refused, and so are a raw image that changes during its import, and a diff for a disk that is being cloned.
- `export` refuses a name such as `web-1.qcow2` or `web-1.gz`. `--raw` overrides that, and lets `import` copy a file that only looks like another format.
- An import that is killed in the moment before it opens its new disk leaves that disk, empty and unfinished. The next import of that name replaces it.
- If a diff has made its disk larger, the disk keeps that size, as after any roll-back.
- Each command has its disk to itself from start to end, and fails if the disk is taken over or removed. So an export is one moment of its disk.
- Each export records the checksum of its snapshot's contents in the cluster, and so does each restore of a backup or diff. `paddock disk snapshots web-1 --json` shows it. A diff carries the checksum of `monday`, and works out that of `tuesday` from the old and the new blocks. So it reads twice what has changed.
- An export does not open with any other bitmap, so that no backup takes a missing map for an empty one. A client that has lost a connection while it had that bitmap of `web-1` itself is refused the bitmap of a later `monday`. A token is one client for as long as it lasts.

## [Ownership](../docs/ownership.md)

- All the connections of one key are one client, and are not protected from each other.
- A key *lapses* if its client closes after it has lost a connection, if its hold ends, or if its host reboots. A lapsed key keeps nobody out, and its client may resume until the disk is changed. Another client's write, a roll-back or a removal *revokes* it. Every gateway then refuses it any disk of that name, until its process has ended. A reader of a snapshot is revoked when that is removed.
- The hold of a gateway that dies or hangs begins when it is reported gone, which takes about a lease. It stands still while the cluster has no quorum.
- `take-over` and `evict` return only once the nodes know of it.
- `disk attach` lifts a host's bar for that disk, and lets no revoked key in. `gateway readmit` lets in a revoked process that is no hypervisor, once it has closed its old connections. A process counts as a hypervisor if it uses vhost-user-blk, or if its name or that of its program contains a word of `[nbd] hypervisors`.
- Nothing proves that a client with a name has ended, so a revoked name stays revoked.
- The gateway recognises a process as a proxy if it holds a connection that it or inetd has accepted, or a TCP socket in another network namespace.
- A token's URI names the usual socket, unless `--socket` or the table `[sockets]` of `admin.toml` gives that gateway's.
- A snapshot's token is always read-only, and works on any host.
- A process's key ends with the process, so a socket that outlives it, such as the one that `nbd-client` gives the kernel, needs a token.
- A migration ends if another key becomes the writer. `--cancel` is refused once the disk has moved, and `disk migrate` for a disk that was taken, until another client has had it.

## [NBD](../docs/nbd.md)

- The handshake has `GO`, `INFO`, `LIST`, `ABORT`, `STARTTLS` and `EXPORT_NAME`. Listing the exports or asking for a size attaches nothing. A connection has one metadata context at most.
- `NO_HOLE` together with `FAST_ZERO` is refused. `base:allocation` reports as a hole only what reads as zeroes, and a fresh hole may pass for data until all three copies have it.
- Of a gateway's memory, a connection may take 16 MiB, a disk 64 MiB, and a worker 256 MiB. By default there are half as many workers as cores, and at most 8.
- `shared_writers` names programs as `ps -o comm` shows them.

## [vhost-user-blk](../docs/guests.md)

- A disk's name of over 20 bytes gives a serial number of its first nine, a `+` and ten digits of a hash.
- A gateway that restarts does every unanswered write again before anything new. A write that is in flight when a VM is paused may land during the pause.
- A malformed descriptor chain stops its own queue until the guest resets the device.
- A guest cannot hold up the gateway, but a hostile hypervisor can, since the gateway maps its memory. systemd then restarts the gateway after a minute.
- If the source's gateway ends during a migration, the disk pauses until QEMU has finished its pass over the memory and has reconnected, or until the migration ends. QEMU then sends all of the memory again, and may log errors about unexpected messages.
- If the keeper is killed, the disk goes on, since systemd holds the keeper's sockets. Without systemd it pauses until a keeper is back.

## [Block devices](../docs/block-devices.md)

- `attachment create` answers with an `nqn`, a `uuid` and a `portal`, so `nvme connect --transport tcp --traddr 127.0.0.1 --nqn NQN` works too. `map` and `unmap` can be repeated, and `unmap` refuses a device that is mounted or open.
- Sectors have 512 bytes, and physical blocks 4 KiB. A write's data must be in its capsule, where Linux always puts it.
- While a device waits, the kernel logs a timeout and a reset every 30 s. One that has lost its token disappears at its next reconnection.

## [Limits](../docs/limits.md)

- A disk starts with a full burst when a gateway first opens it, and when its limits change, but not when a client reconnects.
- A discard, zeroing or block status is not charged for most objects that the gateway knows to be unwritten. Requests for the serial number and invalid requests share the allowance of flushes.
- A disk may first work off the backlog of a stall, and is never slowed below its usual rate. Nobody gives way to an idle disk, or to its first 16 requests. Busy disks that give way share a drive evenly by gateway thread, and a thread evenly by disk.

## [Access and the API](../docs/commands.md)

- Each node fetches the parts of the audit log that it lacks from the others. If no running node has some entries, `paddock audit` prints the rest and fails. A project's credential is not shown what needs attention, since that names other disks.
- A repeated request is also recognised if it is among the last 65,536 commands and under a minute old. Only `POST /maintenance/begin` is checked again, and is refused once its reservation has ended.
- Without `Paddock-Seen`, a request counts as made when its connection was opened. If its subject may have changed since, it gets 503 `held_up`, and a further copy is a new decision.
- `credential issue` needs two nodes for a name that was once revoked. If only one runs, check the host's clock and add `--force`.
- Once a revocation has returned, neither an earlier request nor a node that is behind gives the subject a command, a token or a credential. No wrong clock changes that.
- With the key of the blocks' checksums and a gateway's credential, a thief can hide that gateway's writes from resyncs.

## [Kubernetes](../docs/kubernetes.md)

- In one run, the driver passed the 71 tests of csi-sanity 5.4 that apply to it, and worked with the real sidecars of the chart's versions, under the chart's permissions. Those were built from source and ran outside pods. It has not met Kubernetes's end-to-end tests.

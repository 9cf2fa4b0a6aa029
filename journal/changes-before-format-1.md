# The changes that led to format 1

What each release means for those who run it, the newest first. Each names its format: an upgrade to a
release with a later one can be undone only [until the cluster has risen to it](../docs/runbooks.md#upgrading).

## 0.1.0 (not yet released)

The first version. Its format is 1. The fixes for correctness [cost](cost-of-the-fixes.md) about an eighth of the peak rates, and make recovery from a blackout slower.

**Disks**

- A rebuild that spans a handover no longer brings back older data where the last write has rotted on another replica.
- `attach`, `detach` and `migrate --finish` wait up to 3 s for a disk's release. They were refused just after a VM had ended.
- A client whose data connection is back first no longer gets the dirty bitmap of a later snapshot of the same name.
- `disk import` fails if a loss is accepted after its last write. It finished a disk that lacked data.
- `paddock wait` no longer succeeds with two copies of a write that a node missed before it had heard of the disk, or that both ends of a move missed.
- A vhost-user write that its guest has given up by a reset no longer lands after a snapshot, or after a migration's destination has read.
- A gateway that restarts during a live migration over vhost-user-blk has all of the guest's memory sent again. Answered reads were lost. A guest that arrives before that is not served until it is reset.
- A reconnection that is refused for its dirty bitmap no longer releases the disk. It never gets the bitmap of a later snapshot of the same name.
- A VM on vhost-user-blk keeps its disk, or its bar, until its process ends. After a `yank`, a replaced VM could write again. A disk that is unplugged from a running VM needs `take-over`.
- A hypervisor that has lost a connection keeps its disk until its process ends. Closing a second connection released the disk under the first. After a restart of the gateway, a disk that is unplugged from a running VM needs `take-over`.
- `disk apply` of a diff that grows its disk no longer fails on a gateway with `reconnect_on_growth`.
- `accept-loss` no longer ends a drive's wait for its verifier in a slot that has too few nodes to go on. A read could return older data once the nodes were back.
- `accept-loss` no longer skips what a running replica has left, if another is excluded. An acknowledged write could be left on that drive alone, and reads went without it.
- `accept-loss` leaves a slot alone that has too few nodes to go on, and asks for more. Once its nodes were back, a read could return older data or a write that was never answered, and a snapshot could change.
- `accept-loss --node` no longer gives up the node's last good copy of a block in a slot that it does not cover. Its refusals no longer deny a loss, or ask for nodes that would not help.
- A node that reads a large blank device at its start keeps asking systemd for time, and stops when it is told to.
- `accept-loss` warns of blocks that may have only their stamps left, although no node has listed them yet.
- A node formats a device only if `init`, `join` or `replace-drive` has marked it, or if all of it is empty. It formatted another drive that had got the name and was blank at both ends.
- An export that waits for its snapshot's reconciliation fails if a loss is accepted meanwhile. It reported success, with zeroes in the backup.
- `accept-loss` withdraws the pending snapshots of the disks that it names, and fails a `disk apply` that has yet to take its own. They were taken after the loss, and reported success.
- A late `disk remove` no longer deletes a newer snapshot whose name ends in `previews`.
- A scrub has the store write its superblock and its index anew. Damage there went unnoticed until the next start, which could erase the store.
- `accept-loss --node ""` is refused. It gave up every node that was out.
- `replace-drive` also checks the nodes of its own zone while they still share slots after `node zone`. A node's JSON has the new field `has_zone_conflicts`.
- A running roll no longer waits for a node that is removed during its reboot.
- `node add` accepts the name of a removed node.
- A machine that is given another's name no longer takes that one's VMs for ended, if their machine ids differ. A replaced VM could write again. Evict a host that is reinstalled while it has disks.
- Damage in one block no longer makes a resync replace the good copies of another by the stamp of a corrupt write that was never answered.
- A rebuild no longer replaces a write by the stamp of a corrupt one that was never answered, if it was made after the rebuild began.
- A rebuild that does not fit no longer replaces good data by a stamp alone. That could leave an acknowledged write's block on one drive.
- Another host can read a new snapshot after ten seconds although two nodes cannot reach each other. It waited until the link was mended.
- A replaced drive that is put back keeps all its copies of a slot, unless a disk there has had a snapshot or a gateway's crash since. It deleted the last good copy of any block that was not listed as damaged.
- Such a drive, if it was stopped cleanly, is no longer emptied for a snapshot or a check that it took part in.
- A gateway that is stopping hangs up, and gives no error, if its successor has already taken the disk.
- A migration that was never finished ends when a new client opens the disk at its source, or becomes the writer there. It could let a second VM in.
- Only `node remove --force` gives up the last good copy of a block, also through the admin API, and if the damage is found after the command. It can be repeated for a removal that waits.
- A removed node no longer comes back without a token if its credential was from `credential issue`.
- A hostile host's other data no longer gets into a reconciled snapshot when two copies rot during a move, or from a drive that is put back while another replica has the block's checksum.
- A look through a VM's proxy no longer releases its disk, even if the gateway cannot see into the proxy. A replaced VM stays out if its host joins again under another name, also while a barred machine has the old one.
- `disk apply` refuses a diff that is pieced together from two, or has more bytes after its end. Diffs have format 3, and earlier ones must be exported again.
- `disk import` and `export` no longer ignore a signal that comes during their last request.
- A replaced drive that is put back saves the last good copy of a block also while the other replicas are `Out`.
- A cleanly stopped drive that is put back ends `DATA_LOST` even if another replica has lost its drive twice meanwhile.
- A migration's destination no longer reads a block that can still change, after its source has died and been restarted.
- Over vhost-user-blk, a name of over 20 bytes gives a serial number that ends in a hash. Names that began alike had the same one.
- `disk grow` is refused while both sides of a migration have the disk open. The guest could get errors for the new space at its destination.
- A suspended reader with several connections no longer hangs its disk's VM. It is hung up on after five seconds.
- A reader that stays at a migration's source no longer lets a second VM write there under a guest that has moved.
- A resync over a slow link no longer fetches a page twice because a small answer has overtaken it.
- A proxy is recognised under inetd, and if it dials the gateway before its client comes. Its end released the disk of a running VM.
- Taking or removing a snapshot no longer ends a move's wait for the last good copy of a block.
- A replaced drive that is put back saves the last good copy of a block also if one replica is damaged and the other missed the write.
- A node that is `Out` keeps a slot while it may have the last good copy of a block, also if one other replica is damaged and the third missed the write. `NODES_OUT` says so.
- After two crashes of gateways, undoing a corrupt unanswered write no longer brings an earlier one back.
- A dead connection's write no longer lands where a newer connection's block status has shown a hole, or no change.
- `maintenance begin` and `roll` refuse to stop the leader's zone while the voters of the other zones cannot reach each other.
- They also refuse if the lead has not left the wave after 15 seconds. After five they approved it unchecked.
- And they refuse if a node of another zone would lose its lease without the wave's voters, as beside one broken link among six nodes.
- A roll under a strict umask no longer leaves a lock that shuts other users' rolls out.
- `scrub` and `epochs` no longer take another node at the same address for the named one. A roll refuses the progress file of another cluster.
- `credential replace` refuses a token that is no newer than the credential. Revoking the old key revoked the new one too.
- `disk import`, `export` and `apply` are refused by a gateway of another cluster, where they used its disk of that name. `apply` fails if its file is overwritten meanwhile.
- Removing two snapshots around a gateway's crash can no longer leave a block with one copy, or lose it.
- `paddock wait` and status no longer miss a write that has two copies because its gateway has stopped, died or only just written it.
  The replicas compare a disk as soon as its gateway is gone, and status shows `WRITES_MISSED` until they have.
- A node that was away during a snapshot is shown as `CATCHING_UP` until its copy of it has been compared. `wait`, `roll`, `maintenance begin` and `replace-drive` heed that.
- A write is no longer lost if two drives go back while the third replica is excluded. `accept-loss` cuts clients off if a replica that is excluded, or left out of a snapshot, may have the last data.
- A host cannot change its snapshot through a replica that was away or failed to read a block, even if the other drives are damaged and replaced. Such a replica's good copy now repairs the others at once.
- A `force-quorum` that gives up a snapshot, its removal, a roll-back, a growth or a handover no longer loses writes or changes a snapshot in silence. Status shows `DATA_LOST`, and `accept-loss` names the disks.
- Such a replica's last copy of a block is kept even if no checksum is left to confirm it. Status shows `BLOCKS_LOST`, and `accept-loss` uses the copy, however many other blocks are lost.
- A host cannot change its snapshot by way of a repair: a damaged block is replaced under its own stamp only by the data that it had. A snapshot is not reconciled while a block has no good copy and a drive fails to read its own.
- A cleanly stopped drive that is put back ends `DATA_LOST` even if its host has just run an older copy of it.
- A host cannot make intact drives pass for old ones by logging an exclusion.
- An open that follows `readmit` or `disk create` at once is no longer refused because one voter has just fallen silent.
- `accept-loss` restarts the coalesces and flattenings of the disks that it covers, which could otherwise delete the last copy of a block.
- After a gateway's crash, reads no longer copy their blocks while a node is away. They cause no bulk catch-up, fill no clone, and need no space in a full cluster.
- A new cluster no longer stays with one voter because many disks are created while its nodes join.
- Many reads that wait for a stalled slot no longer keep a gateway from sending the requests for other slots, even while epochs follow each other quickly.
- `disk migrate --to` is refused while both sides of the disk's last migration have it open. It took the disk from a VM that had moved and not yet written.
- A VM boots from vhost-user-blk with a queue of 256 or more. SeaBIOS hung at its first read.
- A migration's source behind a proxy stays barred until it has closed, even if the disk is to migrate back.
- A refused vhost-user client no longer holds the disk. A gateway that stops, or whose disk grows, gives a client two seconds to read its last replies.
- Thin disks with three copies in three zones, served over NBD and vhost-user-blk.
  Over vhost-user-blk, a request waits for any unanswered write that it overlaps, so that a restart of the gateway brings no older write back.
- A client that reconnects is safe from the unanswered writes of its dead connection, also from another host or through a proxy.
  Writers are not offered several NBD connections, and one that overwrites another's data is hung up on. `[nbd] shared_writers` exempts fio.
  After a snapshot, a gateway gives up the unanswered writes of ended or replaced connections. If it was cut off meanwhile, or during a migration, it hangs up on writers over TCP and behind proxies.
- A migration's source no longer loses its disk when a client opens it at a destination whose guest has ended with a write waiting.
- A disk belongs to a host. A gateway that restarts or hangs keeps its disks for a hold of two minutes, and a host whose disk
  was taken is barred from it until it is readmitted: see `paddock gateway evict`, `readmit` and `hold`.
- `disk take-over`, `gateway evict` and `disk remove --force` return only once no quorum can serve the former host, which may take a lease. A node that has just been removed counts too.
- `gateway evict --force` evicts a host that keeps opening its disks, and so makes each ordinary eviction out of date.
- A guest that takes a disk after its hold has expired can reconnect, even if its connection breaks during its first write.
- A command takes effect at most once. However long it is delayed, it never hits what was written or opened after it was given: it is refused as out of date.
  A command that gets no answer says that its outcome is unknown. Clients of the API get the same with the `Paddock-Seen` header.
  Without it, a request that is overtaken on its way is answered 503 `held_up`. The API closes each connection after one answer.
- A replaced VM stays barred after `disk attach` and `gateway readmit`, until it ends, also over TCP or through a proxy, whose address or process then needs `readmit --force`. An idle VM keeps its disk once its gateway is back.
- A client over TCP or behind a proxy can name itself, by asking for the export `DISK/NAME`, and is then told from others there. Such a client, named or not, releases its disk only by `NBD_CMD_DISC`, and not by a mere close.
- A replaced VM that has named itself stays out at every gateway, and not only at the one that it used.
- A reader that has named itself no longer gets a later snapshot of the same name, or a disk that was rolled back, after its proxy has hung up.
- Such a reader that is killed does not hold its disk for good after a restart of the gateway, bar the source of a migration, or push a live reader out.
- A proxy that ends no longer releases its VM's disk, or lifts its bar, if the gateway could see that it was a proxy. The disk is held, as for a client over TCP.
  That includes a proxy that closes its listener, such as `socat` without `fork`, and one that is, or whose VM is, in another network namespace.
- Only the first process that opens a disk may write it. Others on its host get it read-only.
- Snapshots, clones, rolling back and flattening. Growing and live migration, under a running guest.
- Reads at a migration's destination agree with each other before its first write. They may wait for the source, or for the check of an unclean disk. The destination cannot write beside a source whose guest may come back.
  An ended guest's unanswered write does not land after the other side has read, even if the migration is cancelled, and does not move the disk.
- Nodes coalesce and flatten layers, so a hypervisor cannot rewrite a snapshot. Both read only the data that is stored, however large the disk is.
- A node compares the three copies of each new snapshot in the background. `paddock disk snapshots --json` shows `reconciled` once it has.
  Until then other hosts wait to read the snapshot, its clones or a disk that is rolled back to it, and `disk export` waits unless it is given `--unreconciled`.
  The comparison waits neither for a replica that is away or full, nor for a coalesce.
- A gateway no longer fills a slow link with repeats, so its guests get on there while epochs follow each other.
- A new disk or clone, and the new part of a disk that grows, avoid the slots that are stalled.
- Moves and rebuilds slow down as far as a very slow resync or gateway needs in order to make progress.
- Import, export, and incremental backups as diffs between snapshots. Each has its disk to itself, and a disk
  whose import or diff did not finish is listed as `UNFINISHED` and cannot be opened.
- Limits on a disk's I/O. Without them, a busy disk is still throttled beside a quiet one on its gateway.
  Flushes and invalid requests count towards the limits, a discard counts once for each 4 MiB, and reconnecting gives no new burst.
- A request that waits for an absent replica holds up no request for another slot of its disk, even while a snapshot is pending.
- A stalled read holds up neither a switch-over nor, once its client has gone, its disk's release.
- A snapshot is taken although its disk's gateway is reported gone and still serves.
- A gateway logs what a request waits for once it has waited 5 s: a limit, a lock, the voters, space, or replicas, which it names.
- A disk can be attached to one gateway, and no other host can then open or read it.
- A full cluster refuses writes that need space with `ENOSPC`, and still reads, overwrites and discards.
  Discarding what was never written stores nothing, and no gateway can reserve the space of the others. Abandoned writes reserve their blocks only once.
- Removing a snapshot frees its space in a full cluster too, because a coalesce no longer needs space for a second copy of its layer.
  An overwrite that gets too far ahead of it waits for up to 20 s before it gets `ENOSPC`. A coalesce also frees space while one replica is away and another is too full to catch up.
  It also goes on beside a node that is too full to catch up, and when the reserve is used up. For that a store may briefly hold a little more than its capacity.
- A coalesce or a flattening does not end while one of its disk's slots is lost, and a flattening no longer misses an object that a coalesce is moving.
- After a `force-quorum` that gives up a snapshot's removal, the nodes that have written over that snapshot are not trusted.
- A node that starts on a nearly full file system uses what is free there, so a restart no longer undoes what deleting has gained.
- A node keeps a ballast, `store.ballast`, which it gives up to start and to delete on a full copy-on-write file system. On btrfs that is a subvolume.
- Over vhost-user-blk, a read that overlaps an unanswered write in another queue is answered after it. Its data could otherwise come back over newer data when the gateway restarted.
- A move stops when its node is 90% full, and is called off, however large its slot is. Of several such moves, those that fit go on. Status then shows `RECOVERY_HELD`.
- A node whose file system is full keeps running, starts, and lets you delete. That holds while another program keeps filling it, because the node writes to space that stays allocated: `store.overflow`, `events` and `events.new`.
  `store.overflow` grows with what checkpoints have yet to write. On btrfs all three are made without copy-on-write. If they are used up it still serves reads, and discards wait for space.
  `NEAR_FULL` and `paddock_store_utilization_percent` cover every limit of a store: capacity, file system, objects and extents.
- Reads go on after a blackout although a wiped node has no space to be rebuilt. That node fetches the versions alone before it answers, and stays `CATCHING_UP` until the data fits.
- A node whose store was ruined, or whose formatting was interrupted, reports that loss once. A blackout before its first commit does not count as a second loss.
- A checksum on every block, and a scrub that mends damage from the other copies. `paddock status` names any
  block that has no good copy left.
- Checksums and digests are keyed, so that no guest or gateway can deceive a node with the data or stamps that it writes. A store from an earlier build is refused
  and left untouched, and a node's credential from one must be issued again.
- A failed read costs only the blocks that cannot be read, and only while they cannot. A node whose store cannot be read says so and does not start; it never formats it.
  A page of stamps that cannot be read keeps its blocks until other replicas can replace them, or a loss is accepted. A move waits for that too.
  Coalesces, flattening and moves wait for a block that has no good copy while a drive may yet read it.

**Nodes**

- A slot with a lost block also waits for a node that is `Out` after its old drive was put back.
- After `accept-loss`, the end of one rebuild no longer empties another replica that has acknowledged new writes, even if the acceptance has lapsed.
- A drive that is put back brings no orphan write with it after a rejoin with its own early image, or after an `accept-loss` that lost no data.
- A removed node that is enrolled again no longer stays without a vote if it joins while events are held up.
- A node that starts formats its device only if the first and the last MiB are blank. It could destroy a member of an md array that had got the device's name.
- Nodes join, leave and return by themselves. One that is back within its grace period fetches only what
  it missed, and slows down when guests begin to wait.
- An event log names its cluster. `paddock join` refuses a data folder that is not empty of a node's files, and a node refuses a log of
  another cluster or of an earlier format, and leaves it untouched. A process that has a quorum is never stopped by another history.
- A new node whose contacts were all removed before it could join is still found, if the leader has it among its own `contacts`.
- Adding, draining, removing, reweighting and rezoning a node, and replacing its drive, each with a preview.
- If two nodes of three are killed, either one brings the disks back with no operator.
- A node that was wiped, or put back from an old copy, is rebuilt before it is trusted ([limits](../docs/promises.md#7-a-bad-drive-tells-no-lies)).
  One that has followed another history, or whose host was reverted with its memory, stops and says so.
- If a replica that must verify a drive never returns, or returns without its data, its slots stall (`DRIVES_UNVERIFIED`, which names it) until
  `paddock accept-loss --node NODE`. That cuts no guest off.
- A catch-up, a rebuild or a move keeps going on a slow or congested link, and a catch-up costs in proportion to the node's slots.
- A lost last block can be overwritten, also if the disk's size is no multiple of 4 KiB.
- `paddock accept-loss` covers only the loss that it showed, names the clones and snapshots that change too, and fails their clients. It works with any number of disks. It says so if the remaining replicas list damaged blocks.
- One old drive never gives a stale read. A clean stop or the node's note proves its drive, and after a loss of power reads wait for each replica that may have
  the last copy of a write (`DRIVES_UNVERIFIED`).
- Putting back the drives of nodes that were stopped cleanly ends `DATA_LOST`, even if the nodes have run on empty ones since. Until then those slots take no writes.
- A node that is killed, stopped or loses power in the moment of its rejoin causes no wait at its next start.
- Two replicas that could not read a page of stamps for a while go on by themselves once either can, unless they were restarted meanwhile.
- A clean stop saves a node's last heartbeats in the new file `heartbeats` in its data folder, so that a revert is noticed after a reboot too.
- A voter saves what it hears from the nodes in the new file `heard` in its data folder, so that a revert or a drive's loss of its last seconds is noticed after a blackout too.
- A host that is reverted with its memory serves no new connection or new reader before the voters have answered it, and is rebuilt. A gateway that sees a running node
  forget writes stops counting it (`ROLLBACK_SEEN`).
- Tested with 600 nodes and 40,000 disks. `paddock status` names the disks that wait, whatever the reason.
- Maintenance waves that are checked and reserved, and one command that reboots a whole cluster.
- A process that is short of descriptors or threads goes on afterwards. A store is full before it outgrows its file system's largest file.
  A slow zone costs a gateway little memory.
- A node believes only its drive, and never the page cache, with or without io_uring. One bad sector in the event log or the write-ahead log
  neither stops it nor costs a rebuild, and an event log that could not be read is kept aside. A node whose `device` is missing does not start.
- A node stores in a file or on a whole block device. A small write to data in frequent use costs
  the device one random write. Data that is overwritten in order is written once, not twice.
  `paddock_device_operation_seconds` shows how long the device takes.

**Operating**

- `credential revoke node --through` refuses a mistyped serial. A token whose making a forced quorum has given up admits nobody.
- `maintenance begin` no longer overlooks a silent, full or lagging node because the wave names an `Out` node of its zone, or because `node zone` has just moved it.
- A resumed roll does not reboot a node again that has just gone down and is still listed as up.
- `credential issue` replaces only a credential of the same role, name and cluster, `join` refuses a socket that the host's node has, `inspect` refuses a store that was replaced, and `verify` always keeps its timeout.
- `token withdraw` and `credential revoke --through` refuse a serial that they do not know. A token without a name admits no admin under a name in use, and no name can shut out a member that has the same hash.
- A Debian package with systemd units, man pages and completions.
  A host boots whether or not it can reach the cluster, an upgrade starts nothing that was stopped, and an interrupted `paddock init` can be repeated.
  A node's unit waits for its data folder's mount, and that folder may lie under `/home`. Root follows no link that the service's user has made.
- A node keeps notes in its host's memory (`notes` in `node.toml`), which prove its drive after a crash. `paddock dev power-off` kills nodes and removes them.
- A large cluster gets on steadily after a blackout. Its nodes no longer swamp the voters with reports of verified slots.
- After `paddock force-quorum` every drive is verified, as after a blackout, so that an old one cannot pass for current. Reads wait for nodes that are missing, or for `accept-loss`.
- `paddock force-quorum` says when it is not safe, applies only to the processes that it listed, and returns once there is a quorum. Writes after it outrank any that it gave up.
  A node that served or deleted data under events that were given up is rebuilt, and one whose drive could undo later writes is refused.
- A copy of a voter's drive never votes beside the original, and a restored first node founds nothing even if it keeps no notes.
- A voter that cannot write its event log is listed as silent, and replaced if another node can take its place. Until then `maintenance begin` lets no other zone stop beside it.
- A node that starts with a later credential revokes the older ones of its name.
- A host that was replaced under its name stops, and says why. Nodes come back at new addresses, even all at once.
- There are up to eight voters. From six nodes up, a blackout after which one zone stays down needs no operator for ordering. Three to five nodes
  need `paddock force-quorum` in a few more cases in which two hosts are down together.
- `paddock force-quorum` lets restarted voters vote without proof that their logs are current, and `paddock status` reports
  `AWAITING_FORCE_QUORUM` when it is needed. `paddock vouch`, its former name, still works.
- `paddock status`, a web page on every node, Prometheus metrics and alerts, a Grafana dashboard, and JSON
  logs.
- An HTTP API with an OpenAPI description, to create, clone and attach disks, whose requests are safe to repeat.
- Mutual TLS everywhere, join tokens that can be withdrawn, and credentials that can be renewed and revoked without a restart.
- A revoked credential or a withdrawn token gets nothing through a request that it began earlier, a node that is behind or a wrong clock. A token ends when its maker is revoked,
  and admits one node of a name. Tokens, joining and renewing need a quorum; without one, use `paddock credential issue` and `paddock join node --credential`.
- `paddock credential revoke` refuses a subject that the cluster does not know, unless forced. Admins and gateways remember revoked nodes.
  With three voters or more, a gateway starts, and a command that needs a quorum runs, only once two nodes agree on who is revoked. So does a program that embeds Paddock and has three contacts.
  No flood of commands keeps a revocation out, and a late copy of one spares the host that has joined since.
  It covers unused credentials from `credential issue` too, so issuing one for a subject that was revoked needs two nodes that answer, or one and `--force`.
- `maintenance roll` waits until each host has a new boot id. For a command that restarts only the process, add `--no-reboot`.
- A node that starts asks its contacts who is revoked, for a second at most. A voter that has missed a revocation no longer spreads the revoked node's lies about boots and terms.
  Nor does it give false events to a process that has applied the revocation. It stops, as having another history, if its own lacks that.
  A status that only one node vouches for says so, and is never healthy. A released disk's lost blocks are listed in the share of the host that last had it.
- Starting a scrub needs a quorum. Before any other answer to an admin, a node asks the voters that it can reach for revocations.
- `CREDENTIALS_EXPIRING` warns a month ahead. The API refuses unknown fields and parameters, and its description has every body.
- A hypervisor's credential cannot crash a node, stop ordering, pose as a node or falsify the space in `paddock status`, and revoking it gets through a flood.
  It cannot hold up `wait` or `roll` for ever, and its reads do not fill a drive's queue for other hosts.
  `WRITES_MISSED` also shows a gateway that has disks and is cut off from the leader.
  A gateway's name is taken from the moment that it joins.
- The grace period cannot be shorter than the lease. One `node remove` is enough for a node that has only just died. A new `recovery cap` takes effect at once.
- Removing snapshots and growing disks make at most 20 epochs a second, and fewer in a large cluster, so send such commands in parallel.
- Rolling upgrades, which `hold_format` keeps reversible.
- `paddock dev` and `paddock verify`, for trying all of this on one machine. The benchmarks are a separate program,
  `paddock-bench`, which is built from the source and is not in the package.

**What "safe" and "done" mean**

- `maintenance begin` and `replace-drive` heed the missed writes of a VM that runs on a node.
- A resumed roll leaves a reservation alone that somebody else has made since.
- Status names further lost blocks as the listed ones are overwritten, where it forgot some until the next scrub.
- `wait` and `--wait` no longer succeed in the moment after a coalesce has carried a lost block into another layer.
- A new node whose name has the same hash as a revoked one logs why it stays out.
- A resumed `maintenance roll` does not repeat a command that has ended well, whose reboot may still be queued.
- `maintenance roll` with another command no longer skips the nodes that an interrupted roll had finished. A resumed one names those that it skips.
- `paddock scrub` fails if a node restarts meanwhile, and counts lost stamps as damage. It used to say that it found none.
- A replaced drive that is put back no longer shows a running guest a write that was never answered, unless the lists of damage are full, or a block is damaged beside an untrusted replica.
- `paddock scrub` reports the damage that it has found although another scrub of the node begins meanwhile.
- `paddock scrub` notices a restart of the node although somebody else has scrubbed it since.
- `paddock wait` waits for the repair of damaged blocks, and fails with `blocks_lost` if one has no good copy, as do `--wait` and `recovery watch`. `BLOCKS_LOST` makes the health `degraded`, and does not stop a `roll`.
  `wait` also counts damage that a node has only just read.
- `BLOCKS_LOST` shows although a replica restarts just after the read that failed, unless all three do.
- A replaced drive that is put back keeps a last good copy that it fails to read at first. Its node waits meanwhile.
- A mistyped serial is refused for a gateway whose credential was issued by hand too. A node cannot join under the revocation of another name with its id.
- The last good copy of a damaged block is kept. `replace-drive` and `node remove` need `--force` to give it up, its slot waits for a node that is `Out`, and a drive that is put back repairs the others.
- Each absence has its own grace period. A node that rejoins six times without catching up is `NODES_FLAPPING`, and its slots move away.
- `maintenance begin` and `roll` refuse while a replica of another zone is full or misses writes, unless given `--force`. `begin` first waits 15 seconds for that to pass.
  A reservation does not expire while its node is away. `roll` waits for a new process of each node, and can be resumed after a node has died.
- `paddock status` says "three copies", and `maintenance begin`, `roll` and `replace-drive` go on, only once every host with a disk has reported on the writes from before the command.
  Status waits for those heartbeats, and for a lease if such a host has just died.
- `force-quorum` never calls itself safe, and says that it is not if a change of voters was under way.
- `replace-drive` always checks the other copies, and needs `--force` where it cannot or they are not in order.
- `--wait` and `recovery watch` fail when the copying has become impossible.
- A node that names no zone joins that of its host's other nodes, and `HOST_SPANS_ZONES` warns of a host in several.
- An import, like `disk create`, waits until a new cluster has three voters.
- A large wave that was refused is not reserved by another copy of the same request.

**Hangs**

- Moves that wait for an `Out` node's last good copies of listed blocks no longer keep other slots from moving to the same node.
- Epochs that can wait are spaced out while a gateway's requests take longer than the gap, so a rebalance no longer starves a busy gateway, or a resync over a slow link.
- A node whose event log hangs is reported gone. A new disk starts on running nodes if two of a slot's targets are away.
- A disk is not throttled below the rate that it had before a stall. Stalled disks block no large request of a healthy one.
- In a full cluster, reads of an unclean disk end beside a node that is being rebuilt.
- A gateway remembers the voters' addresses, so it starts although its configured contacts are gone. A removed node needs a new token to join again.

**Formats and protocols**

Nothing is migrated, so a cluster that a build from before the fixes for correctness has made must be made anew. Such a build and this one refuse each other.

- The store has format 2, and the event log format 7. Earlier ones are refused, and left untouched.
- Control messages and heartbeats have version 6. Events, commands and the cluster's state have new encodings.
- The messages between gateways and replicas have changed too. They keep version 1, since a process that is refused the log never sends them.
- Tokens have a new encoding, and a node's credential holds the key of the digests. Both must be made again.
- A node has new files: `heartbeats`, `heard` and `store.ballast` in its data folder, and its notes in memory. Admins and gateways keep a list of revoked nodes, for which they ask on a node's port.
- The admin API has routes for imports and diffs, the `Paddock-Seen` header, and another body for `POST /self/force-quorum`.
- Over vhost-user-blk, the flags of the used ring [carry a count](bugs/repeated-vhost-write-comes-back.md#a-queue-that-is-yet-to-be-started) of the guest's queues, where the virtio specification wants zero.

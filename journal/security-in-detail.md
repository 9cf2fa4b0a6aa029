Superseded by [the manual's page on security](../docs/security.md), which has the bounds and limits that still hold.

# Security in detail

[The manual](../docs/security.md) says what an operator must know. These are the bounds, mechanisms and tests that it leaves out, as they stood when it was cut.

## A hypervisor that is broken into

Its credential can harm the disks that are open to it. It cannot stop the cluster for the others, and revoking it gets through
while it floods. These bounds hold for each gateway, over all its connections:

| It floods | The bound | So |
| --- | --- | --- |
| proposed events | Nodes' proposals, which carry every command, are ordered first. Gateways take turns after them. Each may have 1,024 waiting, and 32,768 ordered at once and then 1,000 a second. Of hellos and goodbyes it may have 64, and then 10 a second. | Revoking works, other hosts open their disks, and the log grows at a bounded rate. |
| requests for excerpts | 25 MB of work at first, and then 25 MB a second, at each node and in steps of a few MB. It gets no entries and no snapshot. | It takes about a third of the control thread. |
| frames of any kind | In each turn of a node's thread it gets 8 frames on the control lane, 16 heartbeats, or 1,024 data requests. The rest wait. | Every other peer is served in every turn. |
| reads and writes, or requests for an epoch that has not come | Once a node's queue is full, only peers that have less than an equal share of it are let in. | Other gateways are not refused. |
| new links, or requests that wait for a heartbeat | At each node it causes 4 heartbeats in each interval for each drive, and at most 32. | Other gateways have allowances of their own. |
| large reads | 2 MiB of them are at a node's drive at once, and commits go first. | Another host's request waits behind no more than that. |
| hints that a node has missed writes, detaches and restarts that stand for hints, or reads of lost blocks | 16,384 slots at once, and then 1,000 a second, at each node. | Catching up and moves go on. |
| claims that it cannot reach a node | While it has a disk, that holds up `wait`, and each wait of a `roll`, for the grace period. `maintenance begin` and `roll` need `--force`. | No seat or job moves. `LINKS_BROKEN` names the gateway. |
| claims that a node has missed writes | They hold up `wait`, and each wait of a `roll`, until all nodes have compared their copies, and for the grace period if the gateway has a disk. | Maintenance goes on, with `--force` if the gateway has a disk. `WRITES_MISSED` names the gateway, as `ROLLBACK_SEEN` does one that claims to have seen a drive lose writes. |
| blocks that it writes as damaged | None. Replicas refuse them. | Everything. |
| connections, without reading the replies | 128 MiB of replies on each drive of a node, and 64 MiB on its control thread, beside those to requests that are under way. Beyond that it is cut off. | A node's memory stays bounded. |

A gateway that keeps opening a disk for new clients can make each take-over or eviction [out of date](../docs/design.md#the-command-rule). It cannot do that to `paddock gateway evict --force`, nor to a revocation.

A gateway makes no epoch. Its heartbeats are not believed about stores, about
copying, or about disks that it may not read. [The journal](hostile-gateways.md) has measurements.

## Chosen data and stamps

A guest chooses its data, and a gateway its stamps. Neither choice decides what a node trusts ([why](keyed-checksums.md)).

- **Blocks' tags** are keyed with a secret that only nodes have, and the checksums of a store's own records with one that never leaves its drive. No data passes for a commit of the store's log, nor, after a torn
  or lost write, for another block or version. A store whose records make no sense is refused, and left as it is.
- **The digests that resyncs compare** are keyed with a secret that the authority gives to nodes only. A gateway sees digests only in a form that it can compare and not add up, so trying stamps on one replica teaches it nothing.

## A node that is broken into

It runs as the user `paddock`, and gains no more on its host. Before each start, root gives that user the files that the configuration names.
It follows no symbolic link on the way that root has not made itself, and refuses a file with further hard links.

## Revocations

The log gives each token a *serial* above all that it knows, and a credential has its token's serial. So no wrong clock lets a
credential escape its revocation, or makes a revocation cover later tokens. A credential from `credential issue` has a serial that the log did not give. It also states the highest serial that the nodes knew when
it was made, its *basis*, and outlives a revocation only if that shows it to be the later of the two. So to issue one for a subject that was ever revoked, some node that knows of that must answer.
With three voters or more, a second node must confirm it. `--force` does without that: if the one node is revoked and the host's clock is fast, the credential may then escape revocation until its first use.
A revocation of a subject that the cluster does not know
is refused, unless you add `--force`. It knows those that have joined, run or used the API.

Admins and gateways keep the revoked nodes in a file named `revoked-` and the cluster's fingerprint: beside the credential, or for the
packaged gateway in `/var/lib/paddock-gateway`. They also ask nodes for that list until two agree, before they believe any: a gateway when it starts, and an admin
before each command. A node asks its contacts too when it starts, for a second at most. So they do not believe a revoked node even if they were away when it was revoked. What only one node says is heeded, and never saved.
If the cluster had three voters or more when they last reached it, or a gateway has three contacts, they wait for those two nodes: a gateway does not start, a command says that there is no quorum, and status says that it is one node's word. An admin who can reach only one node,
as through a tunnel, must leave `remember` out of `admin.toml`.

## Limits

- **A disk holds whatever its hosts wrote.** If one of them gave the replicas different data, the next host's consistency check picks one version.
- **New features wait for every running gateway to be upgraded**, or revoked. [No rule can tell](../journal/remaining-limits.md#the-format) a host that holds
  the format back on purpose from one whose turn has not come. `UPGRADING` names it, and no disk, `wait` or `roll` is affected.
- **A token without a name admits further hosts** until it expires or is withdrawn. Each gateway that it admits has the bounds above to itself, and stays in
  `paddock gateway list`. If a name is taken that you did not expect to be, revoke it before you use `--name` for it. A newer node token also admits a host under
  the name of a node that has enrolled but never run.
- **A node that is behind does not know of a revocation,** such as one that is cut off or has an empty drive. So without a quorum, a node answers only an admin who can also read a node's credential, and tells others only which voters are silent.
  `force-quorum` always needs that credential. Commands look for `node.pem` beside `admin.toml`, or for the file that `node_credential` names there.
  A node that is behind also takes entries and blocks from a revoked node, as a gateway that is cut off takes entries. No process that has applied the revocation gets false events from it, and it stops as having
  [another history](../docs/runbooks.md#two-histories) if its own lacks the revocation. Its state is compared too, by a digest that it makes at the revocation. But it can pass on false blocks.
  So a stolen node credential is harmless only once every process has heard of its revocation. `credential revoke` waits for the running nodes, and names those that have not heard.
  To tell a node that is away, stop it, copy another node's `revoked-` file to the same place on its host, and start it. If the thief may have reached it already, wipe it instead.
- **An admin or a gateway that has never heard of a node's revocation can believe that node**, if it does not know three voters and no other node answers within a second. A program that embeds Paddock keeps no list, and goes by the number of its contacts.
  Any two nodes that are revoked or behind pass for two witnesses. Take a revoked node out of `admin.toml` and `contacts`.

## Tests

| What | Where |
| --- | --- |
| impostors, other clusters, roles on each lane, noise, stalled handshakes, huge frames, peers that never read | `runtime/net/tests/links/hostile.rs` |
| forged, altered and expired tokens; file modes | `runtime/credentials/tests/credentials.rs` |
| joining, withdrawing, revoking, and changing every key under load, with real processes | `cli/tests/cluster/hosts/security.rs` |
| requests begun before a revocation, nodes that are behind, wrong clocks, and a revoked node that poses as the cluster | `cli/tests/cluster/hosts/revocation.rs` |
| a gateway that forges the writes or the end of a flattening, writes old stamps, or gives the replicas different blocks before a snapshot | `tools/sim/tests/stories/layers.rs` |
| data that poses as a commit, or as another block | `core/page-store/tests/engine/lies.rs`, `core/page-store/tests/log` |
| stamps that are chosen to cancel in a digest | `tools/sim/tests/stories/digests.rs` |
| a gateway that floods the voters, guesses ids, poses as a node or lies in heartbeats | `core/consensus/tests/consensus/floods.rs` |
| a revoked node that lies to a voter which is behind | `core/consensus/tests/consensus/revoked_nodes.rs` |
| a gateway that floods a replica, or keeps claiming that it missed writes | `tools/sim/tests/stories/flooding.rs` |
| a stolen credential that proposes commands, detaches, reads another host's disk, resyncs or floods | `cli/tests/cluster/hosts/rogue.rs` |

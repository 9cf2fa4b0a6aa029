# What the fixes for correctness cost

Each file in [bugs/](bugs/README.md) has the cost of its own fix, and the README lists [the new waits](../docs/known-issues.md#waits-that-are-the-price-of-a-right-answer).
This is what they cost together.

## Speed

cdf07e0 against 0c22c8af, in turn and three times each, on an otherwise idle machine with 32 cores and data in memory. No run had an error or a wrong answer.

```sh
paddock-bench compare --system paddock --jobs write-latency,read-latency,write-peak,read-peak,write-stream --runs 1 --duration 5s --disk-size 256M
paddock-bench wave --scenarios stop,kill --away 8s --disk-size 64M --rate 20000
paddock-bench month --quick --nodes 60 --outage 2s --events blackout   # at cdf07e0, which keeps no notes: cold-start
```

| Median, and range | Before | After | |
| --- | --- | --- | --- |
| Peak of 4 KiB writes a second, six nodes | 169,000 (162,000 to 173,000) | 146,000 (143,000 to 148,000) | **13% fewer** |
| CPU for each, µs | 90 (89 to 93) | 99 (98 to 101) | 10% more |
| Peak of 4 KiB reads a second | 363,000 (352,000 to 373,000) | 324,000 (263,000 to 345,000) | **11% fewer** |
| CPU for each, µs | 44 (44 to 45) | 49 (47 to 54) | 11% more |
| 1 MiB writes a second | 2,030 (1,900 to 2,040) | 2,010 (1,930 to 2,190) | |
| A lone write, µs | 206 (200 to 206) | 214 (204 to 220) | |
| A lone read, µs | 181 (167 to 187) | 194 (189 to 206) | 7% longer |
| Longest stall while a zone of 30 nodes' five is stopped or killed, ms | 12.8 (11.1 to 14.6) | 12.0 (9.9 to 24.2) | |
| From its return to three copies, the slower of the two, s | 1.8 (1.5 to 2.2) | 2.5 (2.5 to 2.6) | longer |
| After a blackout of 60 nodes: until every disk is served, s | 1.26 (1.24 to 1.26) | 2.10 (2.10 to 2.10) | **1.7 times** |
| The same, until three copies, s | 2.0 (1.9 to 2.1) | 4.8 (4.6 to 5.7) | 2.3 times |
| Creating 4,000 disks, s | 0.25 (0.21 to 0.30) | 0.53 (0.49 to 0.55) | twice |

The slowest of the three runs for reads and for the stall is one run, in which the machine's host was short of processors. We did not trace the 13% to single fixes.
Real drives, where all I/O is now direct, and vhost-user-blk were not measured. [With 600 nodes](runs-at-scale.md#after-the-fixes-for-correctness) a blackout costs more: 193 s, against 90 and 97 s.
There the files also take about 50 GB and not 18, mostly for the space that each node keeps allocated, and the largest node needs 79 to 95 MiB of memory and not about 60.

An earlier comparison, of cdf07e0 with 25426621 under a load that checks every answer, found 5% more CPU and no other difference.

## Clients over TCP or behind a proxy

- A name that has lost a disk [is refused at every gateway](bugs/replaced-name-writes-through-another-gateway.md) until `readmit --force`.
- A new program that gives no name [can be refused a live disk's dirty bitmap](bugs/refused-bitmap-releases-the-disk.md#cost) after a restart of the gateway.
- A reader that has named itself and is killed [is waited for](bugs/named-reader-gets-another-snapshot.md#cost), as a writer is.
- A claim [records which of its clients are unreachable](bugs/killed-readers-shut-others-out.md#cost), which changes the event log and control messages.
- A map of a disk from the address of a VM that gives no name [makes that VM reconnect](bugs/late-write-fills-a-reported-hole.md#cost).
- [More programs count as proxies](bugs/proxies-that-were-not-recognised.md#cost), so that their disks are held when they are killed. So do [those under inetd](bugs/inetd-proxies-were-not-recognised.md).

## Readers and migrations

- A migration's source [refuses new readers](bugs/reader-at-the-source-lets-a-second-vm-in.md#cost) while its writer has no connection.
- Stalled connections that keep all of a disk's memory from another [are hung up on](bugs/suspended-reader-hangs-the-vm.md#cost).
- A disk [cannot grow](bugs/guest-brings-a-size-that-its-destination-lacks.md#cost) while both sides of its migration have it open.
- A live migration over vhost-user-blk [sends all of the memory again](bugs/vhost-migration-loses-reads.md#cost) after a restart of its gateway. A guest that arrives before that must be reset.
- A vhost-user VM [cannot migrate back](bugs/vhost-user-guest-shuts-its-socket.md#cost) without `readmit --force` to a gateway that cannot see its process.
- A hypervisor that has lost a connection to a snapshot [is refused the next one of that name](bugs/one-close-releases-an-awaited-disk.md#cost), although it has closed the first.
- `remove` and `roll-back` [can be refused for 200 ms after a VM has ended](bugs/commands-refused-after-a-vm-has-ended.md#cost). `attach`, `detach` and `migrate --finish` refuse a disk that is in use only after 3 s.
- A disk whose name has over 20 bytes [has a new serial number](bugs/long-names-share-a-serial-number.md#cost) over vhost-user-blk.

## Resyncs

A query that is lost is [repeated one round trip later](bugs/overtaken-page-is-asked-for-again.md).
A rebuild that does not fit [still fetches the blocks of which it has older data](bugs/stamps-replace-an-acknowledged-write.md), and reads that wait for it wait for those too.

## Snapshots

A reconciliation that takes over ten seconds is [also run by two other nodes](bugs/one-link-stalls-new-snapshots.md#cost), so its blocks may be read three times.

## Known damage

A slot with a block that is damaged on two replicas [waits for the third](bugs/last-good-copy-is-given-up.md), even once that is `Out`, until the operator removes it.
So does one whose newest version [only one of them has](bugs/out-node-beside-a-stale-replica.md), damaged.
A backfill [reads its own stamps once more](bugs/snapshot-ends-the-wait-for-a-last-copy.md#cost) for each source.
A drive that is put back beside an untrusted replica [keeps a whole slot, with any orphan write](bugs/put-back-drive-beside-a-stale-replica.md#cost), for one damaged copy.
A replaced drive that is put back [saves only the blocks that are listed as damaged](bugs/drive-that-is-put-back-spreads-an-orphan.md), and the lists carry stamps. If others must be verified against it, `accept-loss` cuts their guests off.
The state [dates each disk's last check](bugs/put-back-drive-is-emptied-for-nothing.md#cost), and a node that gets such a drive looks at every disk once.
It also [notes when a wiped node's former drive stopped serving](bugs/check-that-saw-the-drive-empties-it.md#cost).
Its node [serves nothing](bugs/one-failed-read-costs-the-last-good-copy.md#cost) while the drive fails to read one of those blocks.
That includes [the blocks that a node listed before it went `Out`](bugs/put-back-drive-while-the-others-are-out.md#cost).
Nor does it serve until another replica [has checked those of a snapshot](bugs/put-back-drive-changes-a-snapshot.md#cost), which may take a grace period if that one is away.
A snapshot with a block that has no good copy [is reconciled only after that slot's move](bugs/repair-hides-other-data.md#during-a-move).
`wait`, like the `--wait` of a change to a node, [fails while a block is lost](bugs/wait-passes-with-lost-blocks.md). It and `roll` wait for the repair of other damage, for up to the grace period.
Status is [degraded for a few seconds](bugs/coalesce-hides-a-lost-block-from-status.md#cost) whenever a lost block is copied.
Heartbeats have one more field, for [damage that is not listed yet](bugs/wait-passes-just-after-a-failed-read.md#cost).

## Migrations and stops

A new migration is [refused](bugs/onward-migration-fences-the-guest.md) while both sides of the last have the disk open. An unnamed VM behind a proxy [migrates back](bugs/proxied-source-is-let-in-by-a-migration-back.md) only once its old QEMU has closed.
A client that does not read its replies [delays its gateway's stop](bugs/stop-cuts-a-reply-short.md) by two seconds.

## The operator's tools

A node whose device is blank only in part [needs `replace-drive`](bugs/start-formats-a-foreign-device.md#cost). An empty one [is read from end to end](bugs/blank-drive-never-starts.md#cost) without it.
After `accept-loss --node`, a slot with a damaged block [may need `node remove --force`](bugs/accept-loss-forces-a-removal.md#cost).
A resumed roll [waits for a node that does not answer](bugs/roll-commands-a-node-twice.md), and does not repeat its command. Nor does it repeat one that ended well and did nothing.
An unnamed client that comes back through its proxy and only reads [leaves its disk held](bugs/look-through-a-proxy-releases-the-disk.md). So does any program that the gateway cannot see into, until it ends.
A process that has ended [stays in a bar](bugs/replaced-guest-writes-at-a-renamed-host.md#cost) until its host is readmitted.
A host that comes back with another machine id, or writes that file again as it boots, [keeps its disks until it is evicted](bugs/replaced-guest-writes-at-a-renamed-host.md#cost).
A migration [ends if its source opens the disk anew or gets a new writer](bugs/migration-outlives-its-guest.md), and must then be asked for again.
A slot that `accept-loss` cannot restart [keeps its waits for verifiers](bugs/accepted-loss-ends-a-wait-too-early.md#cost), and [its guests go on waiting](bugs/accepted-loss-changes-a-slot-that-it-keeps.md#cost).

## The operator's commands

- A copy [names its cluster](bugs/import-overwrites-another-cluster-s-disk.md), and so needs a gateway that knows that form of name.
- A roll with a corrected command [reboots its finished nodes again](bugs/roll-skips-nodes-in-silence.md). One that is killed as it gets a reservation [leaves that to the operator](bugs/roll-ends-another-s-reservation.md).
- A roll's progress file [names its cluster](bugs/roll-uses-another-cluster-s-progress.md), and `credential replace` [needs a token that is newer](bugs/replaced-credential-is-revoked-with-the-old.md) than the credential.
- `maintenance begin` [waits for a leader outside the wave](bugs/maintenance-approves-beside-a-cut.md), and for two more heartbeats of every node. Control messages have version 6 for that. If it refuses then, the operator must end the reservation.
- A repeat of `maintenance begin` after its reservation has ended [is refused](bugs/maintenance-approves-beside-a-cut.md#attack), and so no longer gets the first answer.
- An import or an apply whose gateway stops just after its last write [may fail](bugs/pending-snapshot-outlasts-an-accepted-loss.md#cost), and so does [an export that waits](bugs/waiting-export-outlasts-an-accepted-loss.md#cost).
- Each scrub [rewrites the store's manifest](bugs/scrub-skips-the-manifest.md#cost).
- A hint [waits for a node that is behind](bugs/hint-for-a-new-slot-is-dropped.md#cost), and an incoming replica's repair [for one that stays](bugs/incoming-replica-repairs-from-the-outgoing-one.md#cost).
- After `accept-loss`, reads may [wait for an untrusted replica that runs](bugs/accepted-loss-skips-a-running-verifier.md#cost).
- Diffs have [a new format](bugs/diff-that-is-pieced-together-is-applied.md), and earlier ones are refused.
- A removal without `--force` [waits for an absent node](bugs/removal-gives-up-the-last-good-copy.md) that may have a last good copy. The log has a new command for it, and a member's record two new fields.
- A token that was made before a removal [does not bring that node back](bugs/removed-node-returns-with-an-issued-credential.md).
- A rebuild [leaves some damaged stamps to a later repair](bugs/rebuild-copies-a-corrupt-orphan.md#cost).
- The state keeps [the serial of every token](bugs/mistyped-serial-reports-success.md).
- When a full list of damage gets room, its node [reads the versions of all its objects](bugs/lost-blocks-beyond-the-list-are-forgotten.md).

## Formats

Nothing has been released, so nothing is migrated. The store has format 2 and the event log format 7, and earlier ones are refused. Nodes need new credentials, which carry the key
of the digests. Events (a rejoin also says [whether its drive was closed](bugs/older-copy-spoils-the-return-of-a-drive.md)), the state, heartbeats, tokens and the messages between gateways and replicas all have new encodings, and the protocol between processes has version 6.

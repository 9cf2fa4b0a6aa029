Superseded by [the manual's page on the simulator](../docs/simulator.md), and by `cargo sim --help`, which lists the features and aims.

# The simulator in detail

[The manual](../docs/simulator.md) says how to run the simulator. These are its faults, features, aims, trials and excuses, as they stood when that page was cut.

## One run

1. **The seed draws a cluster**: 3 to 17 nodes, zones, gateways, the lease and the grace period, and delays. It also draws bounds so small that a few
   blocks reach checkpoints, log compaction, full windows and resyncs of many pages. One run in four passes every message through its real encoding.
2. **The fault phase.** The guests of the *main load* read, write, zero and ask for block status on up to three disks, at any alignment and up to eight
   requests deep, and move between gateways. Meanwhile the *nemesis* injects faults. Each run has only some kinds of fault, because a cluster that suffers
   all of them at once gets too little done to reach deep states.
3. **The healing phase.** Faults stop. Every request must then end, and the cluster must converge.

| Faults | |
| --- | --- |
| Network | loss, delay, duplication, reordering, reset links, one-way and two-way partitions, lost heartbeats, one kind of message intercepted |
| Time | paused processes, one starved thread, hung drives, clocks at an eighth to five times their rate |
| Processes | clean stops, kills, power losses that keep, drop or tear unsynced writes (whose data is chosen to deceive a CRC), zone reboots, cold starts, failed syncs |
| Drives | bit rot anywhere or in one block's copies, wipes and rollbacks (of voters too), full stores, file systems that fill and return `ENOSPC`, nodes that never come back |
| Gateways | crashes, take-overs while the old gateway still serves a guest, orphan writes, connections that break or die unnoticed |
| Operators | many joins at once, removals, changes of weight and zone, deleted disks, disks attached and detached, evictions and readmissions; commands that are held up, or repeated at another node |

### Features

A seed draws each of these independently of the others and of its own number, so every feature meets every other in any large range of seeds.
Every check applies whatever is drawn.

| Feature | Seeds | What it adds |
| --- | --- | --- |
| `snapshots` | 1 in 2 | The *snapshot load*, which takes and deletes snapshots, clones, rolls disks back, flattens, grows, migrates, attaches and detaches. A model says what every disk and snapshot may hold. |
| `reconnection` | 1 in 2 | A load of [virtual machines that reconnect](#guests-that-reconnect). |
| `catalogue` | 1 in 2 | The operators of `snapshots` and `reconnection` also rename disks, use the trash, clone disks in use and snapshot several at once. |
| `hot-block` | 1 in 3 | The main load uses one block or three, and the faults are mostly take-overs, orphan writes and moves. |
| `limits` | 1 in 3 | The disks' limits keep changing. By its gateway's clock, no client may get more done over any span than its burst and its rate allow. |
| `small-scheduler` | 1 in 3 | The gateway's scheduler is shrunk until a few requests must wait, be throttled or be cut into slices. |
| `small-stores` | 1 in 4 | Stores hold a few dozen blocks, or with streams about one object, and are mostly of unequal sizes. |
| `waves` | 1 in 4 | An operator reserves a node or a zone, stops it and releases it, and does not always wait for its stand-ins. |
| `long-requests` | 1 in 6 | Discards and block statuses reach over many unwritten objects, and the load of snapshots asks for block status and changes too. |
| `many-drives` | 1 in 3 | Nodes have one to four drives. Single drives of running nodes fail, hang, are pulled and put back, are exchanged for blank ones or old copies, and are added, removed and resized. |
| `streams` | 1 in 10 | One guest writes a whole object in order, again and again, so that the stores keep reusing their pages. |
| `full-drives` | 1 in 6 | Another program fills the file system of one node or of all, for a while or until every disk has been read through. Nodes that have a store must start, and discards must work. A guest may get `ENOSPC` only for a write that a full replica refused meanwhile. |
| `long-fault-phase` | 1 in 100 | The faults go on for 100 leases instead of 3 to 20. |
| `copies` | 1 in 4 | Imports and diffs, which are killed at any step. A guest must read the whole data of the last one that finished. |
| `unreadable-pages` | 1 in 4 | Half of the corrupt pages also fail their reads, until they are written. |
| `upkeep` | 1 in 4 | The operator removes nodes as the admin API does, shortens the stay in the trash, recovers disks, and has whole copies accepted unasked. |
| `whole-devices` | 1 in 10 | The stores lie on block devices, unless the run has `full-drives`. |
| `mixed-aims` | 1 in 10 | The run has each of the aims below with a chance of one in four. |
| `upgrade` | 1 in 8 | The cluster is founded in the format of release 0.2.0. Its hosts restart as new ones among the faults, and the format rises. All run today's code. |
| `project` | 1 in 8 | A project creates up to four disks at once, and snapshots several groups. The operator revokes its credentials, puts the other loads' disks into it, and sets quotas at or just above its use. |
| `named-losses` | 1 in 8 | An early `accept-loss` names some of the absent nodes. |
| `successions` | 1 in 8 | A standalone gateway [passes its connections](gateway-succession.md#in-the-random-runs) to a new process. The clients of the main load and the virtual machines do not notice. |

### Aims

`--aim` lifts a restriction that ordinary seeds keep, or makes a rare situation common. Every check still applies.

| Aim | What changes |
| --- | --- |
| `late-rollbacks` | Every other fault takes a fresh write from a drive. |
| `second-losses` | Nodes lose data before the last loss is repaired, in every run. |
| `absent-orphans` | A replica stops right after it alone has stored a write, and the write's disk is taken over. |
| `every-fault` | Every kind of fault occurs in one run. |
| `busy-operator` | During the faults, the operator pauses and caps recovery, begins maintenance and forces quorums. |
| `founding` | Faults begin while the cluster is still forming. |
| `many-nodes`, `many-workers` | There are 9 to 18 nodes, or each gateway has several workers. |
| `production-timers` | The timers and bounds are those of a real cluster, but for a shorter grace period and hold. |
| `steady-load` | Guests hardly pause, and their gateways' links are slower than that load. The healing phase has [one more trial](#liveness). |
| `slow-resyncs` | Resyncs go over slow links. The healing phase has one more trial. |

## What is checked

Each state machine's `check_invariants` is called after every step, so that a bug fails where it happens. The checks below judge from outside instead:
by what guests are told, what drives hold, and what passes between processes.

### Safety

| [Promise](../docs/promises.md) | Check |
| --- | --- |
| 1, 4 | The power is cut to a *copy* of each replica's drive, the store is recovered from that, and two replicas must have each acknowledged write. This is done at a sample of acknowledgements, at half of those that spanned a change of epoch, at a sample of handovers, when a drive is said to be verified, and three times for all data. |
| 2, 6, 7 | Every answer is judged against its sector's history. Each write has its own value, which also encodes where it belongs. |
| 3 | All processes install the same state at each position of the log. No replica serves a request whose epoch was stale when it arrived. No node is reported gone unless its lease ran out. |
| 5 | No node goes `Out` before its grace period has passed, and no slot moves unless the members changed. |
| 7 | A drive that is empty, or behind a watermark that the voters know, loses its seats. An intact drive never does, and is unverified only after a forced quorum or a loss of its host's memory. |
| Damage | After a scrub, each node lists exactly the blocks that its drive cannot read back. Coalescing and flattening end even so. |

A guest may get an error only in these cases:

- Its host has lost the disk.
- It wrote, and a replica refused the write because its store or its file system was full.
- Bit rot in the block's slot coincided with harm to a second seat, and the block has not been written since. Bit rot in the only copy of a write, beside an unverified seat, excuses that block alone.

All of this follows from [one fault model](../docs/promises.md#what-paddock-survives). The simulator keeps its own record of each *harm* to a drive: a wipe, a rollback, or bit rot. A harm lasts until the drive's data is seen to be repaired.
A slot is *beyond* the model once two of its seats are harmed, or `Out` and not vacant, together. Only such a slot may need an operator, and harm to one drive excuses nothing.

### Liveness

The healing phase makes these trials, in this order.

| Trial | What must happen |
| --- | --- |
| Full stores | Every disk is read through before small stores are enlarged, or their file systems freed. A read may wait only if it must resolve an orphan write and the reserve is used up, or if two drives have no room for the reconciliation or verification that it needs after an accepted loss. Any request may wait if its slot has one holder left, and no drive has room for a second copy. That excuses no other disk. |
| A hung replica | One replica answers nothing but keeps sending heartbeats, so it is never reported gone, while other nodes rejoin. I/O must end, except in a slot where an unverified seat needs that replica (rejoin rule). If the voters need `force-quorum`, the trial is made once more after it. If a request's disk is being reconciled after an accepted loss, it is made once more after that. |
| A paused node | A node stops dead. I/O must end within half a lease, before the failure detector could help. If a second node leaves just then, or has yet to hear of its join, the trial is made once more. |
| A steady load (aimed runs) | Eight requests at a time fill a gateway's link for 24 s, beside snapshots of another disk. In half of the runs, changes of a node's weight make epochs as quickly as they can. None may take over 20 s. |
| A slow resync (aimed runs) | A replica fetches 32 pages that it missed. Beside such epochs it must end within eight times what its link needs, plus the usual wait. Without them a page takes a whole lease, and the link may carry three times what was missed. |
| Convergence | Every node is `Up`, every voter votes, no gateway reports a rollback, every disk is clean, and every slot has three equal copies at its target and no fourth. |

Any wait may take 60 leases, plus the grace period and the pauses that the seed sets between moves. A longer one fails the run, unless the simulated operator
may resume a paused recovery, add a node where a third zone is missing, or take one of two last resorts:

| Last resort | Allowed only if |
| --- | --- |
| `force-quorum` | A voter has lost its log, and has yet to be repaired, or has neither voted again nor run undisturbed beside a majority for four leases. Or it was made one in its absence, or the founder has lost power while it was the only voter (voter-recovery rule). |
| `accept-loss` | In each lost slot, faults have taken two seats, or one beside an unverified one (no-silent-loss rule). The operator may also accept a loss early, and the faults then go on. A write that a remaining holder still has is not forgiven. |

The simulator decides that from its own record. If it asked the cluster, a cluster that waited needlessly would excuse itself.
Half of the clean stops are reboots, which lose the store's note.

A seed may draw bounds under which a move, a resync or a guest's request goes one block at a time. Its timeouts are then extended by the time that those bounds need
for the work, and only while [it makes progress](fresh-seeds.md#slow-and-not-stuck). Such waits are counted as `deadlines extended`.
A run whose messages multiply may never reach a deadline, so it fails after 20 million steps.

### Guests that reconnect

A simulated virtual machine behaves like QEMU with `reconnect-delay`. When its connection ends it opens its disk again by name, perhaps many leases later, and
sends its unanswered requests again. It goes on trying if it is refused, and it may go on after an error. Other clients only open or read, on any host, or
wait at a migration's destination and read there early. A connection may die unnoticed, and deliver its writes after its client has reconnected. Their keys
are processes, names and tokens. The hold lasts from half a lease to four.

Whatever is running, the operator stops and pauses gateways, starts guests, takes over, evicts, readmits, attaches, rolls a disk back to a snapshot, removes a disk and creates it again, and
begins, cancels and finishes migrations. The operator avoids only the mistakes that [no cluster can catch](../docs/ownership.md), such as readmitting by force a host whose old guests still run.

| Check | |
| --- | --- |
| The same guest | A guest is identified by its first open, through reconnections and migrations. None of its reads shows a later guest's write, an older state or another disk. None of its writes succeeds once another guest has written the disk, or the disk was rolled back or removed. |
| Holds | A host loses a disk only by releasing it, by an admin's command, by a write at a migration's destination, or after a hold of full length. |
| Revocations | A key that loses a disk in any other way than by closing or ending is revoked, or has lapsed on a disk that is unchanged. Only an admin lifts a host's bar. |
| Releases | A disk is not released while a client can reconnect. At the end, no attachment or revocation lists a process that has ended. |
| Reconnecting | In the healing phase, every guest whose disk was not taken gets back in. Then all stop, and a new guest must get the disk on any host. That needs a take-over only if a client with a name ended unseen. |

The checks of holds and revocations apply to every disk of every run and story. [The journal](reconnecting-guests.md) has what this load found.

## What is not checked

- **Two losses at once, in most runs.** A node loses data only once the previous loss is repaired, except in one run in ten. In those the cluster may stall, or
  report a block as damaged, but must never give a wrong answer. Only a minority of the voters lose their logs at once, and only one of those is old or corrupt.
  A host that was replaced never returns, and only stories force a quorum in order to give entries up. (With `busy-operator` it can happen by chance, beside an old log, and [that run fails](fresh-seeds.md#at-e61fb9a5-and-91714674).) The consensus tests' `bad_drives.rs` goes further. No run lets the
  founder lose its log before another node has written down that there are three voters.
- **The rest of a run in which both drives that had a write have lost it.** That is [the first limit of promise 7](../docs/promises.md#7-a-bad-drive-tells-no-lies), and one bad drive excuses nothing.
  A failed check is excused only if two drives of its slot went back at once, and the cluster noticed neither. Such a run is counted apart (`lost_twice_seeds`), and never as passed.
- **Data whose loss was accepted.** For the main load, that exempts only the sectors of those slots. If the slots belong to a disk of the virtual machines or of the snapshot load,
  that whole load ends, unless the operator only vouched for two sound drives. Such a run is counted apart too (`partly_checked_seeds`).
- **A host that is reverted together with its memory.** Only stories do that.
- **Sockets, TLS, NBD, real files and the daemon's threads.** They are tested on real processes, in `cli/tests`.

## A million seeds

This is the largest sample so far, but **it is from before [the fixes for correctness](bugs/README.md), when the checks excused more and the faults were fewer.**
[The journal](fresh-seeds.md) has the samples since. The million ran on commit c862b4e, from seed 500,000,000 on. A million take about 50 core-hours.

| Seeds | Outcome |
| --- | --- |
| 951,487 | Passed. |
| 44,629 | Checked in part, because an accepted loss ended one of the loads early. |
| 3,876 | Ended by a stale read from one old drive, which promise 7 still excepted then. |
| 8 | Failed: 1 unexplained `EIO`, 6 waits for a paused node, and 1 stall. |

The causes of all eight have been fixed since, [the `EIO`](bugs/corrupt-orphan-fails-a-read.md) last.
The journal has [those failures](fresh-seeds.md#the-million-at-c862b4e), and [the earlier samples](earlier-samples.md).

## Where things are

| In `tools/sim/src` | |
| --- | --- |
| `run` | A seeded run: the three loads, the nemesis and its faults, and the healing phase. |
| `story` | What a directed test can do to a cluster. |
| `world` | Time, messages and the life of processes, and the simulator's own record of harm to drives, with the fault model that judges it. |
| `host` | One machine: its drive, and its process with the production cores. |
| `guest`, `check` | What the main load requested and was answered; the checks. |

## What the mutants showed

Many mutants are caught by their story alone: at commit 2b80057, 1,000 seeds caught only 18 of the 32 that were tried. Random faults seldom meet the finest races, which is what the stories are for.
A later fix can guard a story's case a second time, and its mutant then survives. [The journal](mutants.md) has the last run of all mutants:
at commit a1078199, their stories caught 385 of 392. The other seven are caught now, and so are two new ones, which makes 394.

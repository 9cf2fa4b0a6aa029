# Bounded dials

## The problem

Each drive dials each drive with which it shares a slot. A dial had deadlines and no bound, and a listener aborted its oldest handshake once it had 512. So overload discarded work and added more.
With release 0.3.0, a cold start of 32 nodes with 12 drives on eight cores accepted two million connections for 150,000 links, and never came up. Resyncs did space their dials, but by rates that were guessed for one machine.

## The design

- **A dial takes one of its thread's places.** A guest's begins while fewer than 32 are taken, a levelling's or a stalled fill's while fewer than 4, and any other while fewer than 2.
- **A dead host keeps a place for 2 ms,** and a hung process for four times as long as the latest handshakes took. A guest's dial never holds one for longer than 2 ms.
- **A full listener stops accepting.** It aborts a handshake only if that is half a second old, or its address has a quarter of them all.
- **A drive closes all but eight of its links** a second after its last answer.
- A gateway's ping to a returning drive is a background dial. It was one in 100 ms, or a minute for a zone of 600 drives.

The places belong to a thread and not to the host, so no thread waits for another. The simulator has no dials, so only `runtime/net` tests them.

## Scans

The same profiles showed what a drive's thread walked in every turn.

| Scan | Share of all time in a cold start | Cure |
| --- | --- | --- |
| all tasks, for one without space | 7.5% | a set |
| the running tasks, for each that might begin | 1.6%, and more in the look-ups | counts |
| the running tasks, twice, for unsent queries and pages under way | 1.8% | a set of those that have a query |
| the queue, after each fill; a gateway's lost hints, for each disk | not seen | a count; a range |

Finding a drive's slots still scans all rows, twice in each cycle of anti-entropy. That took about 5 ms a drive with 185,000 slots, and an index would cost every node memory.
The rest of the profile is flat. A query costs both ends about 60 µs together, and a cold start makes two for each seat.

## Each change by itself

These are single cold starts of 15 nodes with 8 drives and 40,000 disks, on six cores of a busy machine. That is too small to collapse.

| | All guests served, s | Healthy, s | A node's drives, CPU s | Connections |
| --- | --- | --- | --- | --- |
| before | 12.0 | 24.9 | 6.0 | 16,417 |
| [heartbeats on demand](heartbeats-on-demand.md) and bounded dials, under `perf` | 14.0 | 30.2 | 7.0 | 14,523 |
| and no scans | 8.6 | 21.8 | 4.5 | 14,414 |

**The bound alone gained nothing here, and it cost something elsewhere.** It lets handshakes take every core that is free. With 120 nodes on eight cores, a wave's levellings stalled guests for 3.6 s. So dials that can wait are now also spaced while handshakes queue.

## One link for each pair of hosts

The commit "Try one link for all resyncs between two hosts" has one drive's thread on each side carry the frames of all the others. These are single runs under the same conditions. Each cell has drives' links, then hosts' links.

| | 15 nodes of 8 drives, 40,000 disks | 30 of 4, 500 disks |
| --- | --- | --- |
| connections in a wave | 12,818; 336 | 2,481; 874 |
| `maintenance begin`, s | 5.2; 3.2 | 1.5; 1.2 |
| a wave's longest stall, ms | 147; 159 | 67; 49 |
| connections in a cold start | 14,360; 1,120 | 12,641; 2,239 |
| all guests served, s | 7.2; 3.7 | 3.1; 2.0 |
| healthy, s | 20.1; 15.7 | 6.0; 4.0 |

**Hosts' links won these runs, and we still kept drives' links.** The runs save up to 38 links in 39, because every drive shares slots with every other, and all handshakes share six cores.
Among 1,000 hosts, a drive has 130 peers. A host's 1,560 links would become about 790, which saves it 0.4 s of one core in a cold start, and next to nothing in a wave, whose 80 links go to different hosts.
Against that, every copied page would cross two more threads, a drive that hangs would take its neighbours' resyncs along, and a cluster that is being upgraded would need both kinds of link. We did not time a fill.
For a few dozen hosts with many drives and few cores, the trial is the better design.

## At full size

**The collapse is gone, but overload still keeps guests waiting.** We gave 15 nodes of 9 drives a single busy core, with 3,000 disks, and stopped each cold start after 60 s. This was before dials were spaced.

| | Connections, for about 17,000 links | Epochs | Guests |
| --- | --- | --- | --- |
| before | 151,562 | 3 | Some got no answer at all. |
| after | 17,562 | 6 | The longest wait was 47 s, and they were still behind. |

Catch-ups take whatever processor time there is, and only their dials give way to guests.

**The cold start of 32 nodes with 12 drives has no verdict.** It ran once, with every change, on ten idle cores. We had allowed the run too little time, and cut it off 100 s after the restart, with the nodes' cores still full.

**The month of 600 nodes failed in its first wave,** in one run on 32 idle cores. `maintenance begin` gave up with 27,789 slots not yet levelled.

| | Before | Now |
| --- | --- | --- |
| the median node at rest | | 4.4% of a core, so 26 of the 32 for all; 100 MiB |
| the busiest voter at rest | 5 to 7% | 44% |
| the longest stall in calm | | 1.3 s |

That run was not profiled, and its time at rest came just after the disks were made. Several changes since the earlier runs add heartbeats: twenty nodes now grant leases, and nodes send pulses in between.
One is ours. Each visit of anti-entropy opens a link, whose heartbeat used to be rationed, and now goes to all twenty at once. That is six a second for a host of 12 drives. [Those heartbeats are gone now](cost-at-rest.md).

**A node's memory** peaked at 69 MiB of heap in a restart and a wave of 12 nodes with 40,000 disks. Of that, 26 were the catalogue, 15 the tasks of a drive with 46,000 slots, 8 the slots' rows, and 10 the log's entries. We cut none of these.

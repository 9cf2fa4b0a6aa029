# A wave on hosts that are short of processor time

## The problem

With 120 nodes and 40,000 disks on six cores, `maintenance begin` [stalled guests for 5.4 s](cost-of-a-wave.md#what-still-stalls-an-overloaded-machine), or was refused. With 600 nodes on 32 cores it gave up. We blamed the handshakes and their heartbeats.

**That was a wrong guess.** [Revert checks](revert-checks.md) changed nothing. A line for each entry that one node applied showed what no profile had: entries of 23, 57 and 73 barriers, three elections, and the opening of the levellings worked out three times.

## What the wave must need

| | 120 hosts of one drive | 1,000 of 12 |
| --- | --- | --- |
| levellings; queries | 37,000; 74,000 | 39,000; 78,000 |
| new links | 14,000 | up to 78,000 |
| handshakes, at 1.3 ms for both ends | 18 s | 100 s |
| queries, at 0.3 ms on cold threads | 22 s | 23 s |
| opening the levellings, at 20 ms for each node | 2.4 s | 20 s |
| for each host | 0.36 s | 0.14 s |
| least time | 7 s on six cores; 1.3 s on 32 | 0.14 s on one core of each host |

The costs of a handshake and a query come from profiles of the 120 nodes. So a host of its own does not notice the links, and twenty nodes on one core must. There, the aim is that the work only takes longer.

## The causes

1. **The client's hedging.** It asked one more node every 150 ms until one had begun to answer, and `begin` answers only at its end. So a slow `begin` ran on dozens of nodes. Each logged barriers, which spoil a rehearsal, and fetched every process's report from the leader twenty times a second.
   That made it slower, and so brought more copies. Now the delay doubles from the third node that has taken a request, and is 5 s for `maintenance begin` and `end`.
2. **The leader's scans.** While an epoch waited at its barrier, each turn scanned all slots once for each drive of the missing nodes. It is now one pass, whose result is kept. The review of open levellings ran four times a second, and now rests while no absence is new.
3. **Nothing paced the tasks that copy nothing.** The pacer goes by pages. Now a drive's thread reads from the kernel how long it waits for a core, and the starts of its tasks are spaced while that is over 3 ms. Repairs are exempt, and go first.
4. **Starved nodes were suspected,** 17 of 120 at once, and their levellings added to the load. A voter now waits five times as long while a twentieth of the nodes have lately been late.

## Each change

These are single runs on eight cores of a machine whose other 24 were overloaded, without link-time optimisation. Calm stalls ranged from 24 to 94 ms. Each row has the changes above it.

| | `begin`, s | Longest stall, s | Elections | Suspects |
| --- | --- | --- | --- | --- |
| before | refused after 30 | | not looked for | not looked for |
| revert checks and summons | refused; 18.1 | 6.7 | 3 | none |
| bounded hedging, the cheap look at a barrier, and no change of grantors in a rehearsal | 13.8 | 2.0 | 3 | 6, never logged |
| rarer reviews, and spaced starts that measured the wrong thread | refused | | 5 | 17 or more |
| spaced starts, and patience with late nodes | refused | | none | none |
| repairs first | 38.1 | 1.1 | 1 | none |

Each refusal said that a replica had missed writes. The repair for that had queued behind all the levellings.
**Spacing trades time for calm:** on such a machine `begin` takes nearly three times as long, and has 18 epochs in place of 13. What is left of the stall we take for the opening of the levellings, which 120 nodes work out at once, and often twice. That was not measured apart.

**A cold start** of 32 nodes with 12 drives on the same cores served its guests after 25.7 s, once catch-ups could be spaced by up to 1.2 s. With 100 ms at most it had not after 60 s.
It was not healthy after 200 s, and had accepted 248,000 connections for 147,000 pairs of drives. Its 1.1 million queries and those links need about 90 s of six cores, and a drive closes its links after a second without a query.

## On 32 idle cores

The same wave ran three times with each build in turn, with thin link-time optimisation. The later build also has cheaper links and store reads, so the gains are not all this work's.

| | 165cf873 | b4652a60 |
| --- | --- | --- |
| longest stall, ms | 163, 109, 129 | 32, 22, 43 |
| guests that waited 100 ms, of 128 | 25, 2, 9 | none |
| `begin`, s | 4.2, 3.4, 3.7 | 2.9, 2.9, 3.3 |
| entries; epochs | 83 to 88; 8 to 9 | 40 to 43; 8 to 9 |
| a bystander's control thread, s | 0.23, 0.14, 0.15 | 0.13, 0.12, 0.13 |
| the same among 15 nodes with 5,000 disks, once | 0.051 | 0.031 |
| the busiest control thread, s | 1.3, 1.0, 1.1 | 0.5, 0.5, 0.5 |
| `begin` for one of 20 nodes at the pace of 1,000, s | 1.9, 1.8, 1.9 | 1.0, 0.9, 0.9 |

**The control thread still misses its goal of 0.05 s, and grows with the slots.** In one node's trace on the eight cores, applying and rehearsing took about 150 ms, of which 44 opened the levellings twice. Each node takes 260,000 steps of 100 to 300 ns, so it cannot get far below 50 ms.
Only [seats that are derived from one record for each absence](cost-of-a-wave.md#options) would end that growth. They were not built.

**The month of 600 nodes now gets through its first wave,** in one run of b4652a60 with `--away 3s --outage 3s --events wave`. `begin` took 14.8 s, the longest stall was 3.5 s, and creating the disks began one epoch. At rest the median node took 0.7% of a core and the busiest voter 7%, where they had 4 and 24.
The wave took the drives' threads 460 s, control 186, liveness 172 and the nodes' other threads 299, which is 35 s of all 32 cores. The calm before it stalled for 1.3 s, which we did not trace. **The other eight events were not run.**

**Memory was not cut.** A node has 93 MiB with 40,000 disks, of which [the disks' records and tables are 25](cost-at-rest.md#memory). With 200,000 those alone are twice the goal of 64 MiB. So the goal needs nodes that hold only the disks of their own slots.

## From 1,000 nodes on separate machines

A run before these changes showed two more causes. Stories show each cure, and neither was timed by itself on real processes.

- **Two slow hosts held every epoch.** They are a quorum of some slot, so the barrier must wait for one. A wait of over 625 ms was then repeated with twice the allowance, for each epoch anew. The leader now remembers the last wait for four leases. In the story the first epoch takes 7.6 s, and the next 3.0.
  The price is that a quorum which is cut off just after it has confirmed has that much longer to go unnoticed, while the cluster is slow. A wait for dead nodes is not remembered.
- **One host's return took 15 epochs,** since 800 moves did not count as a wave. From 200 nodes on, a home drive's fills now hand over together. Levellings still do not wait. In the story, whose fills trickle in, a return takes 5 epochs and 4.6 s in place of 10 and 9.1.

**`begin` waited for slow heartbeats.** It needs a report of every node that is newer than the request, and the leader's table was made once in 625 ms. The node that has the request now has the leader *summon* the reports that are too old. `wait` does the same, and logs a barrier only for its first and last look, and for one in sixteen.

## Not built

| Option | Why not |
| --- | --- |
| One link for each pair of hosts | [It saves next to nothing in a large cluster's wave.](bounded-dials.md#one-link-for-each-pair-of-hosts) |
| Resumed sessions | By our estimate they save a third of a handshake, and each link would no longer show a certificate. |
| One exchange for all slots of a pair | At the target a pair shares one slot. Among 120 drives it would save about a quarter of the wave's work. |
| Handshakes at the lowest priority | A drive's thread serves guests and resyncs alike, and the dialer's half of a handshake is on it. |
| Gateways that dial stand-ins beforehand | The two other replicas are a quorum until the first write has made that link. |

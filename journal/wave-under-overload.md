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

## From 1,000 nodes on separate machines

A run before these changes showed two more causes. Stories show each cure, and neither was timed by itself on real processes.

- **Two slow hosts held every epoch.** They are a quorum of some slot, so the barrier must wait for one. A wait of over 625 ms was then repeated with twice the allowance, for each epoch anew. The leader now remembers the last wait for four leases. In the story the first epoch takes 7.6 s, and the next 3.0.
  The price is that a quorum which is cut off just after it has confirmed has that much longer to go unnoticed, while the cluster is slow. A wait for dead nodes is not remembered.
- **One host's return took 15 epochs,** since 800 moves did not count as a wave. From 200 nodes on, a home drive's fills now hand over together. Levellings still do not wait.

**`begin` waited for slow heartbeats.** It needs a report of every node that is newer than the request, and the leader's table was made once in 625 ms. The node that has the request now has the leader *summon* the reports that are too old. `wait` does the same, and logs a barrier only for its first and last look, and for one in sixteen.

## Not built

| Option | Why not |
| --- | --- |
| One link for each pair of hosts | [It saves next to nothing in a large cluster's wave.](bounded-dials.md#one-link-for-each-pair-of-hosts) |
| Resumed sessions | By our estimate they save a third of a handshake, and each link would no longer show a certificate. |
| One exchange for all slots of a pair | At the target a pair shares one slot. Among 120 drives it would save about a quarter of the wave's work. |
| Handshakes at the lowest priority | A drive's thread serves guests and resyncs alike, and the dialer's half of a handshake is on it. |
| Gateways that dial stand-ins beforehand | The two other replicas are a quorum until the first write has made that link. |

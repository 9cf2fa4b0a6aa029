# Who goes first

## The problem

[A gateway throttled its busy disks](fairness.md) whenever one of its other disks had been answered lately. That failed in both directions.
Twelve streaming disks on other hosts took a quiet disk's p99 from 0.7 ms to 28 to 82 ms, since no gateway saw both. And nine disks that read once a second cost a busy one up to two thirds of its rate.
The goals are three times the p99, and 90% of the rate. Background work had the same gap: a resync protected its sources' guests only by the answers that it saw.

## The designs

Requests wait in a gateway's thread, in sockets, in a drive's thread and in its device. Only the last of these designs was built. The others lost on paper.

| Design | Why not, or why |
| --- | --- |
| A fair queue at each drive, alone | It orders the store's work. But a write of 1 MiB has by then been read and decrypted, and a quiet disk's reply still waits behind its own host's streams. |
| A second link for bulk requests | It cures only the sockets. A gateway also concludes from each reply that all earlier requests have arrived, which two links would break. |
| Quiet disks report their delays, and drives set a price | It sees every queue. But nobody knows a quiet disk's delay alone beside a neighbour that never rests, and one lying gateway could throttle the cluster. |
| **A queue at each drive, whose replies tell the senders to keep the way clear** | Each queue is bounded by whoever can measure it, with one rule. |

- **A class in each request.** Only the gateway knows how much a disk has outstanding. An average over the disk's latest requests decides it.
- **Idle is not quiet.** A disk must make ten requests a second before anybody gives way to it. We first meant to count at the drive. But a database with 48 drives then looks idle at each, while eighty idle disks look like a database.
- **The drive's queue stands before admission,** so to the replication rules it is a slower link. Only a ping must keep its place.
- **Each reply says how long the drive took.** The rest of the round trip is the way, and the gateway's window keeps that short.

## What we got wrong in the window

Models in unit tests showed each of these.

| Try | What happened |
| --- | --- |
| Late means twice the fastest answer. | On a way of 2 ms the quiet disk waited 4.8 ms. A third more than the fastest, with some slack, keeps that under 3.5. |
| No probe | A window that begins behind a standing queue takes that for the path, and keeps it for ever. On real processes, the p99 beside small writes was 9 to 33 times its own without probes, and 2 to 3 with them. |
| A probe cuts the window to a third, and it grows back. | It left 14% of a long path unused. |
| A probe ends by restoring the window at once. | The burst took the quiet disk's longest wait to 4 ms. The window now widens steadily. |

Reading the code showed a worse fault. A write waits for two replicas. If only the third serves a quiet disk, nothing slows the sender down, and the third falls behind until it misses writes.
So a lane stops giving way once about 8 MiB of writes wait in it. Three copies come before a quiet disk's latency.

The first average weighed each request by its work. In the usual mixed load, one request in 200 is of 1 MiB, and that alone took the average to the threshold.
So popular disks were sliced and queued in a calm cluster: on 30 nodes, replicas stored 3.25 writes for each of a guest's, and the p99.9 rose from 6 ms to 12 to 53. No benchmark of neighbours could show that.
Each request now counts once, and the threshold is 48 small reads instead of 32.

We had deleted the old classifier's arrears too, believing that an average which ignores time cannot be moved by a stall. The stall's backlog moves it, and a disk that is then slowed below its demand never recovers.
A run with a limping host stalled for 1.3 s, probably for that reason. So a disk again earns credit at twice its usual rate, and gives way only when that is spent.

We also dropped the rests of a drive without guests, since its sources now protect themselves. But a join of 20 nodes that shared the guests' cores then stalled them for 182 ms, so the rests are back.

Beside large writes, three runs in four then showed 20 to 35 times the p99, with the busy disks at full speed. We blamed the windows, and tried four cures in vain: a bound on waiting writes for each link,
learning the fastest answer while not throttled, ignoring the backlog with which a window begins, and probing again after each faster answer. None was kept.
A trace showed the windows at their narrowest, but only from late in the run. The quiet disk connects together with the flood, and needs 17 requests to count as in use. Its own waits counted as idleness, so the worse it was slowed, the longer that took.
The commit "Do not take a slowed disk for an idle one" stops counting them. Even so, those 17 requests can take most of a second, which a short run of the benchmark then shows.

## Each change by itself

These are single runs of `paddock-bench neighbours --loop` on 8 cores of a machine whose other cores were overloaded. The quiet disk's p99 alone varied from 0.35 to 1.8 ms, so only large differences mean anything.
Each cell has the p99 against that, and the share of their rate that the busy disks keep.

| Twelve disks on other hosts | 4 KiB reads | 4 KiB writes | 1 MiB reads | 1 MiB writes |
| --- | --- | --- | --- | --- |
| before, on 6 nodes | 4.7; 85% | 122; 102% | 123; 111% | 25; 94% |
| the queue and the windows, without probes | 3.6; 92% | 21; 63% | 2.5; 104% | 2.6; 26% |
| **with probes,** on 3 nodes | 3.4; 78% | 2.0; 28% | 3.3; 114% | 1.4; 53% |
| and 12 units of work always allowed in the store, instead of 3 | 5.7; 108% | 3.2; 54% | 3.9; 119% | 4.6; 38% |
| or 24 | 4.5; 99% | 9.6; 56% | 3.6; 126% | 4.2; 66% |

| One disk on another worker of the same host | 1 MiB reads | 1 MiB writes |
| --- | --- | --- |
| a slack of 0.1 ms on the way | 1.4; 22% | 2.0; 22% |
| 0.4 ms | 2.4; 35% | 2.4; 26% |
| 0.4 ms, and slices of 128 KiB instead of 64 | 1.5; 35% | 1.7; 36% |
| 1.5 ms, two runs | 2.2 to 3.1; 49 to 58% | 1.9 to 3.9; 34 to 45% |

## Where it stands

Polling has since halved the quiet disk's p99 alone, and the p99 beside busy disks has not followed. **The goal of 3 is missed,** most of all beside writes. Each cell has the p99 against its own, beside twelve disks on other hosts.

| | 4 KiB reads | 4 KiB writes | 1 MiB reads | 1 MiB writes |
| --- | --- | --- | --- | --- |
| before drives polled; one run on 32 cores of their own, 0.5 ms alone | 2.9 | 3.1 | 2.4 | 3.9 |
| with polling; two runs on 8 cores of the overloaded machine | 1.0 to 8.1 | 3.3 to 13 | 2.7 to 4.0 | 5.9 to 16 |
| and with waits not counted as idleness, and 1.5 s to settle instead of 0.7; three runs | 2.8 to 8.2 | 6.1 to 11 | 3.8 to 4.4 | 7.6 to 21 |

In the trace, a single slice of 64 KiB took 0.2 to 15 ms in the store, with nothing else there. No window can be narrower. The loop devices' kernel threads ran on the overloaded cores, so these runs cannot say how much of that is the machine.
Smaller slices for writes are the next thing to try.

`--slow` makes each drive's thread sleep for 20 ms before it submits, which no real device does. One run gave a p99 of 101 and 350 ms beside other hosts' small writes and large reads, against 223 and 522 before.
On the same host it gave 150 and 190 ms, against 110 and 62, and the large reader kept 79% of its rate instead of 3%. A device with little bandwidth is tested only as a model.

A lost node's 3 GiB, on 5 nodes of 8 drives with 32 cores, in one run each:

| | MiB/s at rest | Under load | p99 against calm | Longest stall, ms |
| --- | --- | --- | --- | --- |
| before | 3,999 | 67% | 3.1 | 92 |
| with the queue | 4,008 | 68% | 2.2 | 119 |
| and without rests | | 56% | 3.0 | 75 |

The p99 itself was 5.6, 5.1 and 5.6 ms, so this shows no clear gain. The stall counts from the node's death, and we did not find out when it happens.
The resync's rests, the transfers' pacer and the pause between merges all remain. They spare the processor, which the queue does not see.

## Floods that passed for ordinary

We logged each worker's class and window five times a second. Beside large writes, the busy disks had often kept nine tenths of their rate.

- **A stream stayed ordinary for seconds.** A gateway that is short of processor time sees one request of 1 MiB at a time, and the rest wait in the socket. The average then needed 330 of them to reach the threshold.
  A large request that follows another now counts 32 times. In the usual mixed load, one request in 40,000 does.
- **Throttling hides a flood.** A throttled disk's further requests stay in its socket too. So its average falls until it is no longer busy, and then hovers at that threshold.
  The commit "Keep a throttled disk's average from falling" cures that. **We took it out again.** A guest that went from a flood to a steady 16 requests would stay throttled for as long as it kept those up.

These are runs of 1.5 to 2 s on three nodes and eight cores, with twelve busy disks on other hosts. The quiet disk's p99 alone was 0.2 to 0.6 ms. Each cell has its p99 in ms, and the share of their rate that the busy disks kept.

| | Runs | 4 KiB writes | 1 MiB writes |
| --- | --- | --- | --- |
| before | 5 | 2.7 to 5.3; 32 to 57% | 4.0 to 6.5; 38 to 99% |
| **a stream counts 32 times** | 1 | 5.9; 52% | 2.1; 24% |
| and the average does not fall | 2 | 1.6 to 2.0; 27 to 35% | 1.9 to 2.1; 27 to 30% |
| before, with slices of 32 KiB | 1 | 4.8; 40% | 8.2; 91% |
| before, with a slack of 0.4 ms, and 0.5 ms at the drive | 1 | 3.7; 39% | 8.0; 89% |
| before, with a hundred times the bound on waiting writes | 1 | 1.7; 30% | 6.8; 53% |
| before, without polling | 1 | 3.1; 44% | 8.2; 91% |
| before, with time slices of 0.2 ms for the data threads | 3 | 2.4 to 2.6; 36 to 61% | 1.6 to 13; 23 to 93% |

Polling cuts the p99 alone to a third, and leaves the p99 beside a flood as it was. So it triples the ratio without harming anybody.

## A night of snapshots is no matter of drives

We expected merges and reconciliations to be in the guests' way. A profile of `paddock-bench night` on 10 nodes showed otherwise. The drives' threads did about a tenth more work.
Each batch of snapshots made a burst of 50 ms in the control, liveness and main threads of every process at once, and even the load generator ran late.

| Tried, in one or two noisy runs | Other disks' p99.9, ms |
| --- | --- |
| calm | 1.4 to 6 |
| a night | 9 to 18 |
| transfers at an eighth of their pace; no merges | 10; 8 |
| time slices of 0.3 ms for the data threads; of 10 ms for the control and main threads | 15 to 23; 14 to 16 |
| the lowest priority for the control, liveness and main threads | 3.3, and 18 in a run whose generator lagged by 15 |

The last row points at the cause, but is no cure: on a busy host it would delay epochs and heartbeats. The ends of transfers now wait 25 ms to share an entry. Two noisy runs showed no gain from that (16 and 18 ms).
Each gateway worker still compares all its disks at every entry, which cost about as much as a third of the control threads' work.

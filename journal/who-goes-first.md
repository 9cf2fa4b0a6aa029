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

The last row points at the cause, but is no cure: on a busy host it would delay epochs and heartbeats. The ends of transfers now wait 25 ms to share an entry.

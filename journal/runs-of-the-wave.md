**Superseded by [the benchmarks](../docs/benchmarks.md).** These runs are from before commit d397aac3.

# A reboot wave, measured

What guests see while a zone of storage nodes goes away and comes back, catching up included.
[Benchmarks](../docs/benchmarks.md) explains the load and each figure. Every answer was checked, and in no run on this page did
an operation fail or a read return a wrong byte. No byte moved to a new replica, except where a node was lost or joined.

All nodes of a run share one machine, so there is no network between them, and they compete for its cores.
Each cell lists every run, in order. All are of commit `ff28551` unless said, and [earlier runs](earlier-runs-of-the-wave.md) have their own page.
These figures are from before [the fixes for correctness](cost-of-the-fixes.md). Those left the longest stall as it was, and made the return to three copies slower.
`paddock-bench suite` measures the tables, and names each goal that a run missed.

## Where the goals stand

| Goal | Result |
| --- | --- |
| A zone stopped, killed, paused, cut off or limping: 100 ms, and twice the calm p99.9 | Met in every run: 38 ms and 1.9 times at worst. |
| The same for a roll, and for the leader killed or paused | Met: 28 ms, and 1.1 times. |
| A lost node: 100 ms, and three times | Met: 18 ms, and 1.1 times. |
| 20 joins: 100 ms, and three times | **Missed in four runs of nine.** Three had a p99.9 of 3.1 to 4.2 times. One, on a host short of CPU, stalled for 1.9 s; no other for over 40 ms. |
| No error; nothing moved; at most two bytes copied for each one missed; an idle reboot under 1 MiB | Met in every run: at most 1.07 bytes, and 12 KiB. |
| Three copies within 30 s after 4 minutes away | Met: 3.1 to 4.2 s at a tenth of the peak. At half of it, 5.3 s. |
| A gateway's restart costs under 2 s | Met: 0.2 s for this load, and 1.02 s for QEMU, which waits a second before it dials again. |
| On a real drive, and on few cores | No stall over 57 ms. But **p99.9 was over twice calm** in 9 of 24 faults on a disk, and 1 of 9 on two cores: 2.7 times at worst. |

## Beside Ceph

    paddock-bench wave --system paddock,ceph --nodes 6 --zones 3 --gateways 1 --disks 8 --rate 1000 --scenarios stop,kill,pause --runs 3

The two in turn on eight cores, with one zone of three away for 30 s and data in memory. Ceph is 16.2.15. Other benchmarks had the
machine's other cores.

| | | longest stall, ms | p99.9, ms | copied per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | Paddock | 22, 20, 9 | 5.6, 10.5, 5.3 | | |
| | Ceph | 17, 11, 17 | 8.6, 7.1, 7.6 | | |
| stop | Paddock | 8, 10, 12 | 4.6, 4.9, 5.7 | 1.00, 1.00, 1.00 | 0.8, 0.9, 0.9 |
| | Ceph | 2,109; 5,691; 5,315 | 2,032; 5,374; 5,210 | 2.85, 2.62, 2.56 | 15, 14, 13 |
| kill | Paddock | 15, 16, 14 | 5.8, 6.5, 7.7 | 1.00, 1.00, 1.00 | 0.8, 1.6, 2.1 |
| | Ceph | 5,747; 5,015; 5,511 | 5,079; 4,112; 4,948 | 2.82, 2.70, 2.56 | 15, 13, 14 |
| pause | Paddock | 22, 13, 17 | 7.5, 8.3, 6.2 | 1.00, 0.99, 1.00 | 0.8, 0.8, 0.8 |
| | Ceph | 27,911; 26,100; 24,752 | 27,918; 26,083; 24,773 | 2.82, 2.47, 2.39 | 8, 9, 10 |

## 30 nodes on 32 cores

    paddock-bench suite all

5 zones, 4 gateways, 64 disks and 12 GiB in memory, on a virtual machine that ran nothing else. Faults last 10 s. The load is half of
each cluster's own peak: 20,956, 26,224 and 26,536 operations a second. In the first run the host withheld 246 core-seconds, against 13 and 21, and
its calm p99.9 flatters its ratios. About 2 ms of each p99.9 may be the generator's own lateness.

| | longest stall, ms | p99.9, ms | times calm | copied per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 20, 16, 10 | 10.3, 5.2, 5.3 |  |  |  |
| stop | 16, 11, 13 | 9.1, 4.7, 5.0 | 0.9, 0.9, 1.0 | 0.98, 0.98, 0.98 | 2.7, 1.2, 1.9 |
| kill | 20, 21, 11 | 7.4, 4.7, 4.9 | 0.7, 0.9, 0.9 | 0.98, 0.98, 0.99 | 1.4, 1.2, 1.3 |
| pause | 38, 16, 13 | 19.3, 5.1, 5.3 | 1.9, 1.0, 1.0 | 0.98, 0.98, 0.98 | 2.2, 1.6, 2.1 |
| cut | 21, 18, 24 | 5.2, 4.5, 5.1 | 0.5, 0.9, 1.0 | 1.00, 1.00, 1.00 | 2.0, 2.8, 2.7 |
| limp | 23, 12, 18 | 5.4, 5.0, 5.2 | 0.5, 1.0, 1.0 | 0.60, 0.61, 0.61 | 2.1, 2.1, 1.5 |
| scatter | 11, 4, 4 | 3.7, 2.7, 3.2 |  | 1.07, 1.07, 1.07 | 0.9, 0.9, 0.9 |
| idle | 1, 1, 1 |  |  |  | 0.8, 0.9, 0.9 |
| leader-kill | 18, 11, 12 | 5.3, 5.2, 5.6 | 0.5, 1.0, 1.1 | 0.98, 0.99, 0.98 | 1.4, 1.1, 1.1 |
| leader-pause | 10, 10, 8 | 4.5, 4.5, 4.7 | 0.4, 0.9, 0.9 | 0.99, 0.98, 0.99 | 1.2, 0.9, 1.0 |
| gateway | 188, 207, 203 | 172.0, 191.5, 186.4 |  |  | 0.8, 0.8, 0.8 |
| roll | 28, 21, 23 | 4.9, 4.9, 4.9 | 0.5, 0.9, 0.9 |  | 1.3, 0.6, 1.2 |
| lose | 18, 11, 10 | 5.4, 4.5, 4.7 | 0.5, 0.9, 0.9 |  | 9.0, 8.6, 8.5 |
| join | 29, 30, 32 | 10.1, 11.6, 16.8 | 1.0, 2.2, 3.2 |  | 26.0, 24.0, 25.0 |

No gateway held over 55 MiB. The idle node copied 11, 12 and 12 KiB. A lost node moved 1.2 GiB, and the joins 14 GiB.
The joins launch 20 processes on the cluster's own cores, and then copy on them too: see [the journal](join-storms.md).

## Against earlier versions

Each ran in turn with `ff28551` on one machine, under the same load generator.

**The tag [`baseline`](baseline.md)** ran before each of the three runs above, at half of its own peak: 14,514, 29,243 and 28,279
operations a second. Its first run was short of CPU too.

    paddock-bench suite zone --program THE_BUILD

| | longest stall, ms | p99.9, ms | times calm | copied per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 16, 10, 10 | 8.1, 5.1, 5.0 |  |  |  |
| stop | 18, 12, 14 | 9.0, 4.8, 5.0 | 1.1, 0.9, 1.0 | 1.01, 0.99, 1.00 | 3.1, 2.7, 2.7 |
| kill | 12, 13, 10 | 6.0, 5.1, 5.0 | 0.7, 1.0, 1.0 | 0.99, 0.99, 1.00 | 2.1, 2.8, 2.7 |
| pause | 11, 23, 15 | 4.9, 5.2, 5.2 | 0.6, 1.0, 1.1 | 1.00, 1.01, 1.00 | 2.1, 5.8, 6.1 |
| cut | 10, 12, 13 | 5.0, 4.9, 5.0 | 0.6, 1.0, 1.0 | 1.01, 1.00, 1.04 | 2.1, 2.7, 3.4 |
| limp | 41, 15, 17 | 5.4, 5.3, 5.2 | 0.7, 1.0, 1.0 | 0.57, 0.61, 0.61 | 4.1, 2.9, 4.1 |
| roll | 16, 15, 18 | 7.0, 6.3, 6.3 | 0.9, 1.2, 1.3 |  | 1.3, 1.9, 2.5 |

So p99.9 is as it was, and three copies are back sooner. Two things are a little worse. The median of the longest stalls is 19 ms, and was 15.
In the two calm pairs the peak of this load is 6 and 10% lower.

**Commit 0ac3705** is from before the later work on speed and fairness. The host was calm throughout.

    paddock-bench wave --scenarios kill,roll,lose,join --rate 25000 --away 5s --program THE_BUILD

| | longest stall, ms | p99.9, ms | times calm | copied per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 26, 10, 8 | 9.9, 5.0, 5.0 |  |  |  |
| kill | 14, 13, 17 | 5.2, 5.2, 5.2 | 0.5, 1.0, 1.0 | 1.01, 1.01, 1.00 | 2.1, 2.0, 1.4 |
| roll | 22, 15, 18 | 5.2, 4.9, 4.8 | 0.5, 1.0, 1.0 |  | 1.2, 1.2, 1.3 |
| lose | 15, 11, 9 | 5.6, 4.5, 4.6 | 0.6, 0.9, 0.9 |  | 12.1, 7.3, 7.8 |
| join | 29, 24, 25 | 15.2, 9.1, 9.7 | 1.5, 1.8, 1.9 |  | 31.2, 27.9, 28.0 |

And `ff28551`:

| | longest stall, ms | p99.9, ms | times calm | copied per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 11, 8, 9 | 4.8, 4.7, 4.5 |  |  |  |
| kill | 11, 8, 10 | 5.2, 4.6, 5.0 | 1.1, 1.0, 1.1 | 1.00, 1.00, 1.00 | 0.8, 1.5, 1.5 |
| roll | 19, 15, 20 | 4.9, 4.8, 4.9 | 1.0, 1.0, 1.1 |  | 1.3, 1.3, 1.3 |
| lose | 9, 9, 9 | 4.4, 4.3, 4.8 | 0.9, 0.9, 1.1 |  | 7.4, 7.7, 7.8 |
| join | 36, 26, 40 | 14.8, 9.7, 18.8 | 3.1, 2.1, 4.2 |  | 26.0, 20.9, 26.0 |

A kill, a roll and a lost node are as good or better. **The joins end sooner, but their tail is worse.**

**Commit 961dbc7** is from just before [the incoming replicas took turns](join-storms.md). Joins alone, with `--away 3s`:

| | longest stall, ms | p99.9, ms | calm p99.9, ms | three copies, s | core-seconds that the host withheld |
| --- | --- | --- | --- | --- | --- |
| 961dbc7 | 77, 34, 23 | 56.6, 8.2, 9.2 | 6.7, 5.3, 4.9 | 37, 22, 19 | 174, 8, 29 |
| `ff28551` | **1,900**, 28, 23 | **1,884**, 8.1, 8.3 | 20.9, 4.6, 5.2 | 51, 23, 28 | 436, 11, 10 |

Moves never go slower than 12 MiB/s for each incoming replica. Where the cores have nothing to spare, twenty of those can be enough to put guests behind.

## Four minutes away

    paddock-bench suite tenth half

At a tenth of the peak, which was 5,486, 5,140 and 5,733 operations a second on 20 cores. The zone missed about 2.6 GiB. No gateway held over 49 MiB.

| | longest stall, ms | p99.9, ms | times calm | copied per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 12, 19, 10 | 4.9, 5.6, 4.8 |  |  |  |
| kill | 29, 16, 25 | 5.1, 4.8, 4.7 | 1.1, 0.9, 1.0 | 0.99, 0.99, 0.99 | 3.1, 3.1, 4.2 |

One run at half of the peak, 21,462 a second on 16 cores beside a test run, stopped the zone. It missed 5.1 GiB, and was back in 5.3 s.
The longest stall was 29 ms, p99.9 was 4.0 ms against 4.6 calm, and no gateway held over 49 MiB.

## On a real drive

    paddock-bench suite drive

30 nodes with 2 GiB of data, all on one virtual disk, at half of the peak: 7,846, 7,982 and 8,793 operations a second.
[Earlier](earlier-runs-of-the-wave.md#on-a-real-drive), 65ea023 did better, with 0.8 to 2.4 times calm. The two were not run in turn.

| | longest stall, ms | p99.9, ms | times calm | copied per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 16, 13, 15 | 9.7, 9.6, 10.4 |  |  |  |
| stop | 25, 33, 42 | 16.5, 21.6, 23.7 | 1.7, 2.3, 2.3 | 0.94, 0.96, 0.95 | 2.2, 2.1, 2.5 |
| kill | 28, 23, 54 | 17.7, 15.4, 25.7 | 1.8, 1.6, 2.5 | 0.94, 0.96, 0.95 | 2.3, 2.1, 2.3 |
| pause | 26, 39, 57 | 15.5, 17.2, 26.5 | 1.6, 1.8, 2.6 | 0.96, 0.97, 0.97 | 2.5, 2.3, 2.9 |
| cut | 26, 29, 41 | 16.1, 14.3, 21.4 | 1.7, 1.5, 2.1 | 0.96, 0.99, 0.97 | 2.7, 2.7, 2.5 |
| limp | 42, 25, 38 | 23.4, 17.5, 22.5 | 2.4, 1.8, 2.2 | 0.55, 0.57, 0.56 | 1.9, 1.9, 1.9 |

## Six nodes on few cores

    paddock-bench suite small small-drive

One zone of three away for 10 s, at 2,000 operations a second. Other benchmarks had the machine's other cores. First on two cores, in memory:

| | longest stall, ms | p99.9, ms | times calm | copied per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 13, 10, 19 | 7.0, 7.6, 9.9 |  |  |  |
| stop | 19, 24, 26 | 10.3, 12.7, 14.2 | 1.5, 1.7, 1.4 | 1.01, 1.00, 0.99 | 0.9, 1.3, 1.1 |
| kill | 23, 20, 31 | 12.3, 11.0, 23.9 | 1.8, 1.5, 2.4 | 1.00, 1.00, 1.00 | 1.0, 1.0, 1.0 |
| pause | 13, 9, 14 | 8.6, 6.6, 9.5 | 1.2, 0.9, 1.0 | 0.99, 0.99, 0.99 | 0.9, 0.8, 0.9 |

Then on four cores and a real drive, where the load is the first to touch the disks:

| | longest stall, ms | p99.9, ms | times calm | copied per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 12, 12, 17 | 8.3, 8.2, 12.2 |  |  |  |
| stop | 23, 37, 20 | 14.8, 22.1, 10.4 | 1.8, 2.7, 0.9 | 1.02, 1.04, 1.02 | 1.4, 1.7, 1.3 |
| kill | 18, 35, 19 | 10.6, 20.5, 10.7 | 1.3, 2.5, 0.9 | 1.03, 1.06, 1.03 | 1.2, 1.6, 1.4 |
| pause | 16, 13, 12 | 7.9, 6.8, 6.6 | 1.0, 0.8, 0.5 | 1.01, 1.07, 1.02 | 1.1, 1.9, 1.2 |

## The summary at `ff28551`

These are three runs on an idle 32-core virtual machine, with data in memory, at `ff28551`, **before d397aac3**.

| Fault | Longest stall (goal: 100 ms) | p99.9 against a calm run |
| --- | --- | --- |
| A zone is stopped, killed, paused or cut off for 10 s. | 11 to 38 ms | 0.5 to 1.9 times (goal: 2) |
| Every zone is rebooted in turn. | 21 to 28 ms | 0.5 to 0.9 times (goal: 2) |
| A node is lost. | 10 to 18 ms | 0.5 to 0.9 times (goal: 3) |
| 20 nodes join. | 29 to 32 ms | 1.0 to **3.2 times, missed** (goal: 3) |

In [one later run](wave-stalls.md#one-run-of-each-case) of `--scenarios kill,pause,flap,join`, the first three stalled for 25 to 40 ms and moved nothing. The join stalled for **183 ms, missed**.

Returning nodes copied at most 1.07 bytes for each byte that they had missed. [Other runs](runs-of-the-wave.md) **missed** the goal for p99.9 on a real drive and on two cores, and one join on a host short of CPU stalled for 1.9 s.

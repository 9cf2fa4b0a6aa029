**Superseded by [the benchmarks](../docs/benchmarks.md).** These runs are from before commit d397aac3.

# Earlier runs of the reboot wave

Every run from before [the latest](runs-of-the-wave.md), the worse ones too. In none did an operation fail or a read return a wrong byte.

## Beside Ceph

    paddock-bench wave --system paddock,ceph --nodes 6 --zones 3 --gateways 1 --disks 8 --rate 1000 --scenarios stop,kill,pause

One run, one zone of three away for 30 s, data in memory, Ceph 16.2.15. The machine was busy with other work, which
accounts for about 4 ms of both systems' p99.9. This is from before
0ac3705. A repeat at 65ea023, under a load average of 80, gave Paddock 15, 33, 30 and 48 ms, and Ceph's part did not finish.

| Paddock / Ceph | calm | stopped | killed | paused |
| --- | --- | --- | --- | --- |
| longest stall, ms | 11 / 17 | 12 / 2,974 | 16 / 3,975 | 19 / 26,753 |
| p99.9, ms | 6.4 / 9.8 | 6.1 / 2,867 | 7.0 / 3,752 | 7.1 / 26,739 |
| bytes copied for each byte missed | | 1.0 / 2.7 | 1.0 / 2.6 | 1.0 / 2.4 |
| back to three copies, s | | 1.9 / 14.6 | 2.1 / 12.2 | 1.6 / 10.3 |

## 30 nodes on 32 cores

### Up to 0ac3705

    paddock-bench wave --away 7s --runs 3

5 zones, 4 gateways, 64 disks and 12 GiB in memory, on a machine that ran nothing else. The load is half of each cluster's
own peak: 25,027, 29,339 and 28,630 operations a second. No gateway held over 54 MiB. About 2 ms of each p99.9 may be the
generator's own lateness. The goals are a stall of at most 100 ms, twice the calm p99.9, and two bytes for each one missed.

| | longest stall, ms | p99.9, ms | times calm | catch-up per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 18, 13, 9 | 5.9, 5.1, 4.7 | | | |
| stop | 11, 16, 13 | 5.4, 5.6, 4.9 | 0.9, 1.1, 1.0 | 1.00, 1.00, 1.01 | 1.7, 1.8, 2.6 |
| kill | 15, 12, 12 | 5.7, 5.0, 5.1 | 1.0, 1.0, 1.1 | 1.01, 1.00, 1.00 | 1.9, 2.0, 2.0 |
| pause | 27, 13, 27 | 5.4, 5.2, 4.9 | 0.9, 1.0, 1.0 | 1.00, 1.01, 1.01 | 6.0, 5.9, 5.9 |
| cut | 13, 43, 10 | 6.1, 6.6, 5.1 | 1.0, 1.3, 1.1 | 1.01, 1.06, 1.07 | 2.0, 2.6, 2.5 |
| limp | 11, 30, 16 | 5.4, 5.6, 5.4 | 0.9, 1.1, 1.1 | 0.54, 0.53, 0.52 | 4.6, 4.6, 4.5 |

The other scenarios ran twice, at 24,583 and 24,698 operations a second:

| | longest stall, ms | p99.9, ms | times calm | catch-up per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 10, 17 | 5.3, 6.7 | | | |
| single blocks missed among 3,072 full objects | 8, 6 | 4.8, 4.3 | | 1.07 (first run) | 1.1, 1.4 |
| the leader is killed | 8, 10 | 4.7, 5.4 | 0.9, 0.8 | 1.02, 1.01 | 1.9, 1.9 |
| the leader is paused | 13, 9 | 4.5, 5.4 | 0.9, 0.8 | 0.98, 1.00 | 1.9, 1.3 |
| a roll through all five zones | 25, 16 | 6.8, 5.8 | 1.3, 0.9 | | 1.2, 1.2 |
| a node is lost | 18, 32 | 5.4, 7.0 | 1.0, 1.0 | | 11, 11 |
| 20 nodes join | 35, 40 | 14.0, 16.3 | 2.6, 2.4 | | 34, 34 |

Earlier runs were far worse; [the journal](slowest-requests.md) has them, and why.

### At 65ea023

    paddock-bench suite all

Faults of 10 s, at 25,310, 17,151 and 21,732 operations a second. No gateway held over 74 MiB. A lost node moved 1.2 GiB,
and the joins 13.0 to 14.2 GiB.

**The machine was a VM, and its host withheld CPU**: 581 core-seconds in the first run and 842 in the other two, against 26
or fewer in the runs above that recorded it. The second run's *calm* p99.9 was 77 ms, so "times calm" means little there and
in the third. In the four stalls of seconds the generator's own lateness was 22 to 72 ms at p99.9, against the usual 2. Taking cores away
[does the same to older code](join-storms.md). Only their last three rows were repeated, below.

| | longest stall, ms | p99.9, ms | times calm | catch-up per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 18, 91, 35 | 6.6, 77.3, 26.2 | | | |
| stop | 20, 45, 124 | 4.9, 25.2, 101.4 | 0.7, 0.3, 3.9 | 0.98, 0.99, 0.97 | 1.9, 1.7, 3.4 |
| kill | 14, 18, 32 | 4.8, 7.9, 15.3 | 0.7, 0.1, 0.6 | 0.98, 0.99, 0.99 | 1.2, 1.1, 1.2 |
| pause | 11, 17, 18 | 4.9, 6.9, 6.9 | 0.7, 0.1, 0.3 | 0.98, 1.01, 0.99 | 2.1, 1.5, 1.6 |
| cut | 19, 29, 13 | 7.4, 10.8, 5.6 | 1.1, 0.1, 0.2 | 1.00, 1.00, 1.01 | 2.1, 1.3, 1.4 |
| limp | 13, 49, 36 | 5.7, 29.6, 17.5 | 0.9, 0.4, 0.7 | 0.63, 0.59, 0.58 | 1.5, 1.4, 1.9 |
| scatter | 5, 9, 6 | 3.1, 3.3, 3.3 | | 1.08, 1.07, 1.07 | 0.8, 0.8, 1.3 |
| idle | 1, 1, 1 | | | | 0.8, 0.9, 0.9 |
| leader-kill | 72, 14, 32 | 55.0, 6.6, 11.6 | 8.3, 0.1, 0.4 | 0.99, 0.99, 0.99 | 1.0, 1.0, 1.1 |
| leader-pause | 10, 11, 18 | 5.8, 5.5, 5.2 | 0.9, 0.1, 0.2 | 0.97, 1.00, 0.97 | 1.5, 0.9, 0.9 |
| gateway | 267, 242, 245 | 243.7, 223.2, 231.4 | | | 0.9, 0.8, 0.9 |
| roll | 2430, 52, 26 | 2408.4, 29.4, 6.1 | 363.6, 0.4, 0.2 | | 1.0, 0.7, 1.2 |
| lose | 9541, 73, 140 | 9568.3, 53.2, 106.5 | 1444.7, 0.7, 4.1 | | 14.0, 9.2, 12.2 |
| join | 9284, 40, 2646 | 9306.1, 18.3, 2605.1 | 1405.1, 0.2, 99.3 | | 50.1, 29.6, 47.2 |

The idle node copied 7.7, 10.4 and 11.9 KiB. The load dials again every 50 ms after losing its gateway.

The same server on another machine, whose host withheld 40, 199 and 31 core-seconds:

    paddock-bench wave --scenarios roll,lose,join --rate 25000 --away 3s

| | longest stall, ms | p99.9, ms | times calm | three copies, s |
| --- | --- | --- | --- | --- |
| calm | 15, 10, 8 | 8.6, 5.0, 4.6 | | |
| roll | 24, 51, 21 | 6.6, 28.9, 5.4 | 0.8, 5.8, 1.2 | 1.3, 1.2, 1.2 |
| lose | 17, 49, 20 | 5.6, 36.1, 6.9 | 0.7, 7.3, 1.5 | 9.1, 9.9, 8.2 |
| join | 42, 62, 39 | 17.8, 47.4, 22.4 | 2.1, 9.6, 4.9 | 27, 33, 30 |

The stalls of seconds did not come back, though these runs were shorter. The joins' p99.9 is above the earlier 14 to 16 ms in all three.

### Four minutes away

    paddock-bench suite tenth half

| Operations a second | Commit | Fault | longest stall, ms | p99.9, and calm, ms | missed, GiB | per byte missed | three copies, s | gateway, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5,500 | 0ac3705 | kill | 15 | 4.2, 5.3 | 2.6 | 0.99 | 5.6 | 47 |
| 4,346 | 65ea023 | kill | 13 | 3.9, 5.6 | 2.3 | 0.99 | 3.7 | 98 |
| 4,346 | 65ea023 | kill | 38 | 3.8, 5.3 | 2.3 | 0.99 | 3.6 | 72 |
| 25,757, half of the peak | 0ac3705 | stop | 21 | 4.5, 5.0 | 5.5 | 0.98 | 7.9 | 48 |

The first three had 16, 12 and 12 cores, with other clusters on the rest, and their rate was set to a tenth of the peak that
other runs had found. In each run the gateway's memory was within 3 MiB of the calm scenario's.

## On a real drive

    paddock-bench suite drive

Two runs at 65ea023: 30 nodes with 2 GiB of data, all on one virtual disk, at half of the peak: 9,149 and 9,931 operations a second.

| | longest stall, ms | p99.9, ms | times calm | catch-up per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 15, 18 | 9.8, 10.2 | | | |
| stop | 22, 22 | 11.8, 11.5 | 1.2, 1.1 | 0.95, 0.94 | 2.3, 2.1 |
| kill | 34, 31 | 23.6, 19.1 | 2.4, 1.9 | 0.96, 0.94 | 2.3, 2.3 |
| pause | 18, 32 | 9.8, 17.8 | 1.0, 1.7 | 0.98, 0.95 | 2.4, 2.8 |
| cut | 13, 26 | 8.1, 16.6 | 0.8, 1.6 | 0.97, 0.96 | 2.4, 2.8 |
| limp | 42, 31 | 11.1, 18.8 | 1.1, 1.8 | 0.56, 0.58 | 1.8, 1.9 |

Before catching up [learnt to yield](catching-up.md), ten nodes on such a disk stalled for up to 184 ms.
Two longer stalls on ten nodes are unexplained: 784 ms before that change, and 1,099 ms after it, on an overloaded machine.
Neither was traced. The long stalls that we [did trace](disk-stalls.md) came while other programs' files were written out to the same disk.

## Six nodes on few cores

    paddock-bench suite small small-drive

At 65ea023: one zone of three away for 10 s, at 2,000 operations a second. Two of the 4-minute runs had the machine's other cores.
First on two cores, in memory:

| | longest stall, ms | p99.9, ms | times calm | catch-up per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 42, 9, 8 | 27.4, 5.6, 5.4 | | | |
| stop | 16, 26, 19 | 9.3, 15.6, 9.5 | 0.3, 2.8, 1.8 | 0.99, 1.00, 1.00 | 1.0, 0.8, 0.8 |
| kill | 15, 11, 59 | 11.2, 7.3, 41.2 | 0.4, 1.3, 7.6 | 1.00, 0.99, 0.99 | 0.9, 0.8, 1.1 |
| pause | 10, 11, 9 | 6.7, 6.6, 5.7 | 0.2, 1.2, 1.1 | 0.98, 0.99, 0.99 | 0.8, 1.0, 0.9 |

Then on four cores and a real drive, where the load is the first to touch the disks:

| | longest stall, ms | p99.9, ms | times calm | catch-up per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 12, 9 | 8.0, 6.2 | | | |
| stop | 32, 23 | 17.4, 15.3 | 2.2, 2.5 | 1.02, 1.02 | 1.3, 1.2 |
| kill | 14, 15 | 7.5, 10.4 | 0.9, 1.7 | 1.02, 1.02 | 1.1, 1.4 |
| pause | 12, 12 | 6.7, 6.3 | 0.8, 1.0 | 1.00, 1.00 | 1.0, 0.9 |

## Earlier, 10 nodes on 8 cores

    paddock-bench wave --nodes 10 --gateways 1 --disks 16 --away 10s --joiners 6 --all --runs 3

5 zones, 16 disks and 3 GiB in memory, on machines that ran nothing else. The load is half of each cluster's own peak:
22,000 to 31,000 operations a second. The scenarios were spread over several machines. The gateway never held over 44 MiB.

A zone away for 10 s:

| | longest stall, ms | p99.9, ms | times calm | catch-up per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 7, 6, 7, 8, 8 | 3.7, 3.6, 4.0, 5.2, 3.9 | | | |
| stop | 8, 9, 15, 17, 12 | 3.7, 4.0, 5.7, 5.4, 4.0 | 1.0, 1.1, 1.4, 1.1, 1.0 | 1.01, 1.01, 1.04, 1.02, 1.02 | 2.1, 1.9, 2.0, 1.8, 1.9 |
| kill | 13, 12, 13, 12, 10 | 5.4, 5.0, 5.3, 5.3, 4.9 | 1.4, 1.4, 1.3, 1.0, 1.2 | 1.01, 1.00, 1.06, 1.02, 1.03 | 1.5, 2.1, 2.1, 1.5, 1.5 |
| pause | 14, 14, 13, 15, 9 | 5.3, 5.6, 5.9, 6.9, 3.8 | 1.4, 1.5, 1.5, 1.3, 1.0 | 1.02, 0.99, 1.01, 1.01, 1.03 | 6.0, 1.5, 6.0, 5.2, 2.1 |
| cut | 9, 10, 15, 11, 13 | 4.6, 4.4, 6.3, 5.5, 3.4 | 1.3, 1.2, 1.6, 1.1, 0.9 | 1.05, 1.06, 1.05, 1.06, 1.03 | 2.8, 2.7, 2.1, 2.8, 2.8 |
| limp | 42, 35, 24, 42, 29 | 4.4, 4.4, 4.5, 6.5, 3.2 | 1.2, 1.2, 1.1, 1.3, 0.8 | 0.56, 0.56, 0.58, 0.59, 0.59 | 3.4, 2.8, 2.7, 2.9, 2.8 |

The leader away for 8 s, a roll through all five zones, a restart of the gateway, and single blocks missed in 768 objects:

| | longest stall, ms | p99.9, ms | times calm | catch-up per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 11, 7, 9 | 3.9, 3.7, 3.9 | | | |
| leader-kill | 8, 12, 8 | 4.4, 4.4, 3.7 | 1.1, 1.2, 0.9 | 1.00, 0.99, 1.03 | 1.6, 1.6, 1.6 |
| leader-pause | 20, 13, 8 | 4.7, 5.3, 3.8 | 1.2, 1.4, 1.0 | 1.03, 0.99, 1.02 | 1.7, 1.7, 1.5 |
| roll | 10, 11, 8 | 4.7, 5.7, 4.0 | 1.2, 1.5, 1.0 | | 1.2, 1.3, 1.3 |
| gateway | 92, 382, 94 | 87.6, 380.9, 89.1 | 22.5, 102.2, 22.7 | | 0.8, 1.3, 0.8 |
| scatter | 1, 1, 1 | 0.9, 0.5, 0.8 | | 1.06, 1.06, 1.06 | 0.8, 0.8, 0.9 |

The load dials again every 50 ms after losing its gateway. QEMU waits a second. An idle node's reboot cost 2.1, 4.4 and
3.2 KiB of catching up.

One node lost for good (0.8 GiB moved), and six joining (2.7 GiB):

| | longest stall, ms | p99.9, ms | times calm | catch-up per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| lose | 29, 15, 28, 19, 21, 13 | 5.9, 6.8, 5.6, 6.6, 8.9, 5.1 | 1.7, 1.9, 1.3, 2.2, 1.7, 1.3 | | 11.2, 11.2, 9.6, 13.0, 16.1, 8.8 |
| join | 31, 39, 32, 28 | 12.5, 27.3, 17.4, 12.9 | 3.6, 7.6, 4.1, 4.2 | | 18.7, 21.7, 23.4, 18.5 |

One run with a zone killed for 4 minutes, at a tenth of the peak: the longest stall was 17 ms, p99.9 was 1.7 ms as against
1.8 ms calm, and 1.4 GiB of missed blocks were back in 7.5 s. The gateway held 39 MiB.

On one virtual disk with 1 GiB of data, at 9,000 to 11,000 operations a second:

| | longest stall, ms | p99.9, ms | times calm | catch-up per byte missed | three copies, s |
| --- | --- | --- | --- | --- | --- |
| calm | 17, 16, 14 | 9.6, 9.7, 7.6 | | | |
| stop | 46, 30, 38 | 18.2, 15.3, 17.8 | 1.9, 1.6, 2.3 | 1.04, 0.99, 1.04 | 1.4, 1.5, 1.9 |
| kill | 28, 54, 14 | 12.9, 32.1, 8.8 | 1.3, 3.3, 1.2 | 1.05, 1.04, 1.03 | 1.5, 1.4, 1.5 |
| pause | 14, 25, 31 | 7.4, 10.2, 14.1 | 0.8, 1.1, 1.9 | 1.06, 1.04, 1.05 | 2.1, 2.1, 2.1 |
| cut | 28, 28, 12 | 12.0, 11.5, 8.5 | 1.3, 1.2, 1.1 | 1.02, 1.05, 1.07 | 2.1, 2.8, 2.7 |
| limp | 21, 16, 784 | 10.6, 11.3, 770.0 | 1.1, 1.2, 101.5 | 0.60, 0.57, 0.58 | 1.5, 1.5, 2.1 |

The 784 ms came 1.4 s after the limping had ended, and every operation on every disk waited. That looks like a pause of
the one drive that all ten nodes shared, but we did not confirm it.

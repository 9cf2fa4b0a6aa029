# What an operation costs, and what would lower it

Seven of the nine goals against Vitastor were missed, and small reads [seemed to cost more](gateway-threads.md#what-is-left) than at d397aac3.
[The benchmarks](earlier-benchmarks.md#speed-against-vitastor) have the figures at the end.

Figures are ratios of runs of 0.2 to 0.6 s, taken in pairs, 7 to 12 of each, on eight cores of a crowded machine. Unless said they went through vhost-user-blk, to six nodes on loop devices.
Their standard error is 0.02 to 0.05. **Two clusters of one build differed by up to a tenth for a whole series.** So most trials ran in one cluster, with a switch that changed between runs.

## The regression was the build

Our working builds were incremental and had no link-time optimisation. They inlined little, even within a crate.

| CPU against thin LTO, at a744c78a | 4 KiB reads | 4 KiB writes | skewed | 2,400 writes a second |
| --- | --- | --- | --- | --- |
| incremental, no LTO | 1.42 | 1.32 | 1.25 | 1.05 |
| incremental, thin LTO | 1.05 | 1.06 | 1.06 | 0.96 |
| **fat LTO and one codegen unit,** in two series | 0.99, 1.02 | 0.94, 0.93 | 1.01, 0.94 | 0.94, 1.00 |
| d397aac3, with thin LTO | 1.12 | 1.68 | 1.29 | 1.45 |

So a read costs less than at d397aac3, although that commit still made 8% more of them.

Releases now have fat LTO. Its gain is near the noise, but it showed for writes in both series, and the program's code is a fifth smaller. A build takes no more CPU, but its last five minutes use one core.
The simulator keeps thin LTO.

**We then took the goals for nearly met, and were wrong.** While the machine was crowded, that fat build had 2.30, 1.27 and 1.25 times Vitastor's writes, reads and skewed load for each core.
At a calmer moment it had 1.81, 1.14 and 0.98. A write of Vitastor's had fallen from 129 to 83 µs, and ours only from 55 to 48.

## Where a read's time goes

Percent of the daemons' CPU at peak. No function of ours has 3%.

| | kernel | our code, TLS and hashes | allocator and copies |
| --- | --- | --- | --- |
| nodes | 27 | 25 | 6 |
| gateway | 15 | 20 | 5 |

At 2,400 writes a second the kernel has 60%, and nearly half of that is waking and being woken. The nodes' polling for their devices is 16% of the whole.

## What gained

**A turn reads 256 KiB from a client's socket instead of 64.** The smaller read held 15 small writes, so the nodes got few at a time. We found it by the reverse trial:
taking 16 requests from a ring instead of 64 cost a third more CPU.

| One disk's 4 KiB writes at depth 128, thousand a second, on files in memory | NBD | NVMe/TCP | vhost-user-blk |
| --- | --- | --- | --- |
| 64 KiB | 72 | 59 | 100 |
| **256 KiB** | 93 | 105 | 98 |
| 512 KiB | 93 | 97 | 100 |

A disk that gives way to a quiet one still gets 64 KiB. A quiet disk's p99 beside small writes on its host was 3.4 times its own, against 3.6 before, and beside large writes 4.5 times in both. The newer build also had the polling between replies that is described below.
The price is memory: a connection whose next request is not admitted may keep 256 KiB that it has read.

**A write to parts of two blocks is one piece,** unless another request is at work on them. Writes that follow each other thus still split, and [their halves merge](awkward-requests.md#partial-writes).
Random shifted 4 KiB writes rose from 0.34 to 0.41 of the aligned ones' rate, in separate series. We had reckoned with 0.5. Each still reads and writes 8 KiB, in two round trips.

## What did not

"Try fuller batches and other rules for polling, with switches for each" has the first six rows.

| CPU for an operation at peak | reads | writes | skewed |
| --- | --- | --- | --- |
| A node holds its replies for up to 300 µs while its device works. It sent a third as often for reads. | 1.02 | 1.06 | 0.99 |
| A busy node naps for 50 to 300 µs between turns | 1.08-1.09 | 1.07-1.11 | 1.00-1.02 |
| A busy gateway naps for 50 µs | 1.07 | 1.03 | 1.02 |
| A node, or a gateway, polls for 20 µs after each turn | 1.00, 0.99 | | |
| Workers spread out at 99% of a thread instead of 90% | 0.98 | 1.00 | |
| A guest is interrupted once half its requests are answered, however long that takes | 0.97, 0.91 | 0.98 | 0.95, 1.01 |
| The same for all interfaces, within 0.2 or 1 ms: "Try handing a busy client its answers in batches" | 0.97 | 0.99-1.02 | 1.00-1.02 |
| Two workers instead of four, in two clusters | 0.95, 1.05 | 1.00, 1.05 | 0.96, 0.90 |
| One worker, which lost 14 to 19% of the rate | 0.88 | 0.96 | 0.94 |
| mimalloc | 0.99, 1.05 | 0.97, 1.02 | 0.99 |
| tcmalloc | 1.01 | 0.96 | 0.91 |
| glibc without fast bins; with a larger cache for each thread | 1.07; 1.11 | 1.00; 1.04 | 0.97; 1.05 |
| Huge pages for the heap; for the code | 1.03; 1.07 | 0.99; 1.05 | |

Taking 128 requests from a ring instead of 64 gained one disk nothing. tcmalloc may gain a little, but those rows compare clusters, and it would bring C++ into the build.

## The two goals at 2,400 writes a second pull apart

| | median | CPU |
| --- | --- | --- |
| A node does not poll for its device | 1.14 | 0.95 |
| The gateway polls for every reply | 0.83 | 1.19 |
| Both | 0.91 | 1.09 |
| The gateway polls for 30 to 100 µs between a request's replies, in three series | 0.86, 0.93, 0.91 | 0.97, 1.00, 1.02 |

From 0.72 and 1.2 of Vitastor's, none of these reaches 0.55 or 1.1. The last looked free, and "Try polling briefly for a request's further replies" builds it. A read then cost 5 to 7% more.
In five runs each of `paddock-bench wave --quick --scenarios kill --gateways 1 --rate 6000`, the longest stall was 5.3, 6.7, 9.0, 13.5 and 16.1 ms with it, and 5.5, 6.2, 6.7, 7.5 and 9.4 without.
A thread that yields while it polls may lose its core for a whole time slice. Five runs do not prove that, but the wave matters more, so we removed it.

## Not tried

- **A profile-guided build.** `cargo install` would not get it.
- **Our own TLS records.** rustls copies each record twice more than needed, and allocates for it. That is about 3%, and not worth owning that code. [We later did it](gateway-path.md#what-changed).

## The runs at the end

These had the release's build, with [the store's second tuning](page-store-second-tuning.md), on eight cores while the machine's load was near 58.
The benchmarks pool two series against Vitastor. Their medians differed: 2.20 and 2.54 for writes, 1.23 and 1.16 for reads, 1.29 and 1.22 for the skewed load, and 1.57 and 1.37 for one disk's small writes.

`paddock-bench` cannot read the first version's clusters. So each build started its own with `paddock dev up --detach`, on files in memory, and they took turns under fio over NBD.
There were eight disks of 64 MiB, and three runs of 1 s. The large requests followed the small writes.

| | f148a8fc | d397aac3 | now |
| --- | --- | --- | --- |
| a lone write's median, µs | 206 (155-232) | 124 (120-177) | 81 (72-95) |
| a lone read's | 189 (157-220) | 116 (97-140) | 71 (60-78) |
| the daemons' CPU for a lone write, µs | 322 (233-344) | 274 (273-395) | 577 (516-626) |
| thousand 4 KiB writes a second | 117 (94-119) | 111 (95-119) | 102 (86-113) |
| thousand 4 KiB reads | 167 (149-192) | 141 (138-208) | 146 (135-199) |
| 1 MiB writes | 1,080 (995-1,123) | 1,281 (1,112-1,317) | 1,105 (1,102-1,170) |
| 1 MiB reads | 2,739 (2,729-2,841) | 3,310 (3,236-3,450) | 2,763 (2,762-2,926) |

**So the gains at peak show only on block devices.** In memory, large requests are a seventh slower than at d397aac3.

## The figures before, without link-time optimisation

Against Vitastor:

| | vhost-user-blk | NBD | Goal |
| --- | --- | --- | --- |
| 4 KiB writes for each core | **1.77 (1.58-1.98), missed** | 1.37 | 2.0 |
| 4 KiB reads for each core | **1.13 (1.05-1.15), missed** | 0.80 | 1.3 |
| skewed load for each core | **1.07 (0.89-1.12), missed** | 0.85 | 1.3 |
| a lone write's median | **0.42 (0.38-0.46), missed** | 0.45 | 0.4 |
| a lone read's median | 0.62 (0.52-0.74) | 0.81 | 0.75 |
| at 2,400 writes a second: the median | **0.74 (0.73-0.96), missed** | 0.79 | 0.55 |
| the same: CPU | **1.33 (1.32-1.50), missed** | 1.45 | 1.1 |
| one disk's 1 MiB writes | 1.00 (0.88-1.07) | 0.99 | 1.0 |
| one disk's 4 KiB writes | **1.30 (1.17-1.52), missed** | 1.07 | 1.5 |

The three interfaces:

| | NBD, thousand a second | vhost-user-blk against that | NVMe/TCP (goal: 90%) |
| --- | --- | --- | --- |
| 4 KiB at depth 1: writes; reads | 8.9; 9.7 | 107%; 113% | 113%; 92% |
| 4 KiB at depth 128 | 48; 93 | 121%; 102% | **86%, missed**; 97% |
| the same on cold data | 55; 90 | 109%; 84% | **75%; 86%, missed** |
| 64 KiB at depth 32 | 12; 24 | 104%; 104% | 105%; 98% |
| 1 MiB at depth 8 | 1.0; 2.2 | 102%; 101% | 110%; 91% |
| sequential writes at depth 32: 4 KiB; misaligned; 512 bytes | 33; 29; 64 | 85%; 70%; 105% | 98%; 111%; 129% |
| reads of new clones: one at a time; 16 on each of eight | 6.9; 83 | 96%; 102% | **84%, missed**; 104% |

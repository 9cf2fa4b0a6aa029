**Superseded by [the benchmarks](../docs/benchmarks.md).** These runs are from before commit d397aac3.

# Speed

Paddock's default build, with checksums and TLS, against Ceph 16.2 through qemu-nbd, with neither encryption nor
authentication. The floor is nbdkit on plain files: one copy, no network, no checksums. All ran back to back on one 32-core
Intel Xeon virtual machine that ran nothing else: 6 nodes in 3 zones, three copies, 8 filled disks of 512 MiB, data on tmpfs.
[Benchmarks](../docs/benchmarks.md) describes the jobs, and has the figures [on a real drive](#the-runs-on-a-real-drive).

These figures are from before [the fixes for correctness](cost-of-the-fixes.md), which cost about an eighth of the peak rates.

    cargo build --release
    paddock-bench compare --duration 2s

Each cell is the median of three runs of 2 s, and their range, at commit `ff28551`. CPU counts every process but fio.

| 4 KiB random unless said | Paddock | Ceph | Ratio | Goal | | Floor |
| --- | --- | --- | --- | --- | --- | --- |
| write at depth 1, p50, µs | 212 (181-216) | 2,245 (2,040-2,408) | 1/10.6 | 1/5 | met | 42 |
| write at depth 1, p99, µs | 412 (395-412) | 3,883 (3,588-4,145) | 1/9.4 | 1/5 | met | 155 |
| read at depth 1, p50, µs | 183 (167-191) | 684 (643-700) | 1/3.7 | 1/3 | met | 47 |
| read at depth 1, p99, µs | 330 (330-342) | 1,942 (1,171-2,277) | 1/5.9 | 1/3 | met | 153 |
| thousand writes a second | 149 (148-157) | 13.5 (13.5-14.8) | 11.1x | 15x | **missed** | 763 |
| thousand reads a second | 447 (422-452) | 68 (67-70) | 6.6x | 5x | met | 692 |
| CPU for a write, µs | 88 (85-89) | 1,884 (1,740-1,902) | 1/21 | 1/25 | **missed** | 13 |
| CPU for a read, µs | 33 (33-36) | 343 (332-359) | 1/10.3 | 1/8 | met | 15 |
| 1 MiB writes a second | 2,203 (2,135-2,252) | 1,497 (1,405-1,504) | 1.47x | 1.5x | **missed**, within the noise | 8,345 |
| 1 MiB reads a second | 7,566 (7,111-8,197) | 4,399 (4,230-4,434) | 1.7x | 1x | met | 12,993 |
| thousand reads a second, one disk | 90 (89-125) | 15 (15-16) | 6.0x | 100 thousand | **missed** in two runs | 91 |
| 70% reads, thousand a second | 244 (244-245) | 28 (27-30) | 8.6x | | | 736 |
| skewed, 4 to 256 KiB, thousand a second | 142 (135-144) | 27 (26-27) | 5.3x | | | 470 |

An earlier commit, `603ef40`, on an AMD EPYC whose host was at times short of CPU, did worse on reads: 1/2.97 for a lone one,
5.7x at peak, and 1/8.4 of the CPU. Its peak writes were 11.6x, and its large writes 1.26x.

## What stands in the way

These figures are those of the extent engine. The page store, which writes each block once, has not been timed yet.

- **A write** costs each of three nodes about 17 µs, and the gateway the rest. A quarter of a node's share is the kernel's copying
  of data to the write-ahead log and to its place. Nothing else in the profile is over a tenth. Much is paid once for each batch, and
  the 256 requests in flight are spread over 48 links.
- **One disk** belongs to one gateway worker, and so to one core. It is as fast as nbdkit's all the same.
- **A lone read** must wake two nodes and then the guest, and waking a CPU is dear on this virtual machine. The gateway
  [stays awake](wake-ups.md) for a guest that sends one request after another, which takes up to a core meanwhile.

## On a real drive

Paddock made 3.15 times Ceph's small writes on one machine, and 2.6 times on another, which **misses** the aim of 3. It makes 3.1 device
writes for each of a guest's. In four runs of ten minutes it held 77 to 92% of its first minute's rate, and the longest write took 34, 132, 1,436 and
2,519 ms, so three **miss** the aim of 100. [The figures](#the-runs-on-a-real-drive)
are for data whose stamp tables fit the cache; beyond that each copy costs a further read and write.

## More cores for a node

    paddock-bench compare --system paddock --nodes 3 --node-cores 2 --disk-size 256M --duration 1500ms

Three nodes, so that each stores every write, and each confined to cores of its own. At `603ef40`: medians and ranges of three runs,
then the whole cluster's CPU for an operation.

| Cores for each node | 1 | 2 | 4 |
| --- | --- | --- | --- |
| thousand 4 KiB writes a second | 105 (99-107); 49 µs | 105 (94-122); 62 µs | 104 (100-124); 62 µs |
| thousand 4 KiB reads a second | 280 (270-291); 25 µs | 289 (243-315); 32 µs | 277 (272-285); 34 µs |
| 1 MiB writes a second | 758 (719-763); 6.0 ms | 960 (926-1,010); 7.6 ms | 1,005 (973-1,015); 8.9 ms |
| 1 MiB reads a second | 2,582 (2,137-2,637); 1.8 ms | 3,622 (3,568-3,726); 2.4 ms | 4,208 (3,662-4,556); 2.8 ms |

So one core serves 105,000 small writes a second. That build shared a store among up to four threads, which **did not speed up small
operations**. A store now has one thread, as in the first column.

## Trading peak for CPU

Fewer threads send fuller batches. A node that is given one core costs least, as above. A gateway uses up to eight
workers. With `workers = 4` under `[nbd]`, an earlier build took 29 µs for a read instead of 46, and 99 for a write instead
of 117, at about the same rates. Large transfers fell by 11% for writes and 25% for reads.

## Against the first version

The tag [`baseline`](baseline.md) and `ff28551` in turn, three times each, on a 32-core AMD EPYC: 8 disks of 128 MiB.
[The reboot wave](runs-of-the-wave.md#against-earlier-versions) was compared in the same runs.

    paddock-bench compare --quick --duration 1500ms --program THE_BUILD

| 4 KiB random unless said | `baseline` | Now | Change |
| --- | --- | --- | --- |
| write at depth 1, p50, µs | 317 (268-326) | 200 (179-212) | 37% less |
| read at depth 1, p50, µs | 313 (253-317) | 181 (179-185) | 42% less |
| thousand writes a second | 110 (107-123) | 168 (166-176) | 52% more |
| thousand reads a second | 352 (304-363) | 397 (397-432) | 13% more |
| 70% reads, thousand a second | 194 (175-207) | 261 (260-269) | 34% more |
| skewed, 4 to 256 KiB, thousand a second | 105 (95-109) | 146 (145-153) | 39% more |
| thousand reads a second, one disk | 82 (79-87) | 111 (103-114) | 35% more |
| 1 MiB writes a second | 1,033 (874-1,135) | 1,929 (1,919-1,947) | 87% more |
| 1 MiB reads a second | 3,152 (2,950-3,210) | 5,743 (5,535-5,793) | 82% more |
| CPU for a write, µs | 90 (84-93) | 87 (82-88) | noise |
| CPU for a read, µs | 39 (37-43) | 39 (36-39) | noise |
| CPU for a 1 MiB write, ms | 8.1 (7.9-9.2) | 7.4 (7.4-7.4) | 9% less |

## The runs on a real drive

    paddock-bench compare --dir /var/tmp --jobs write-peak --duration 30s
    paddock-bench compare --dir /var/tmp --jobs write-peak --duration 10m --runs 1 --system paddock

On a disk there is a second table. It has the longest operation, the slowest tenth of a run against its first ("held"), and
the device's work for each operation. The kernel counts that for all processes, so nothing else should use the disk.

Random 4 KiB writes, with all six nodes on one virtual disk (ext4) of an otherwise idle 32-core VM, at commit `603ef40`.
None of this section was measured again after [the fixes for correctness](cost-of-the-fixes.md).
Medians and ranges of three runs: 30 s each for the first two rows, 2 to 3 s on half the data for the floors. The last row is
from an earlier run.

| | A second | Longest, ms | Device work for each |
| --- | --- | --- | --- |
| Paddock | 29,400 (29,200 to 30,400) | 27 | no read; 3.1 writes, 25 KiB; 0.03 flushes |
| Ceph | 9,330 (8,960 to 10,900) | 2,197 | 0.09 reads; 4.4 writes, 21 KiB; 0.54 flushes |
| nbdkit, one copy | 27,500 (27,100 to 27,700) | 26 | no read; 2.0 writes, 4 KiB; 0.03 flushes |
| fio on the bare disk, one copy, direct and durable | 54,800 (41,700 to 55,300) | | |

That is 3.15 times Ceph, which meets the aim of 3, but only 2.7 times Ceph's best run, the one in which it did not stall.
At `ff28551`, on an Intel machine, Paddock made 30,500, 26,900 and 24,500, and Ceph 9,900 and 11,200 before we cut its third run short.
That is 2.6 times, and **misses** the aim. The code is no slower: in turn with 961dbc7 on a third machine, it made 29,000 to 31,500 against 30,200 to 31,600.

**Ten minutes**, once, on another idle machine of that kind, at commit `b33c0b1`. Each node had 2 GiB, twelve times its journals
and its cache of tables.

| | Measured | Aim | |
| --- | --- | --- | --- |
| slowest minute against the first | 85% | 80% | met |
| longest of 14.3 million writes | 132 ms | 100 ms | **missed** |
| a second; p50; p99 | 23,900; 10 ms; 23 ms | | |
| device work for each | no read; 3.1 writes, 25 KiB; 0.03 flushes | | |

That run did not record the cause of its longest wait. In [a later one that did](disk-stalls.md), no write took over 65 ms
unless other programs were writing to the same disk, and then up to 283. Benchmarks now flush the file system before they start.

The rate did not decay: the disk took 54,000 requests a second in its slowest
half minute, and 81,000 to 88,000 in each of the last seven. With three copies the run stored 71,600 blocks a second. That is two
thirds of the 106,000 that fio then wrote to the bare disk, direct and with a sync every 256 (three runs of 2 s).

**Ten minutes, three more times**, at `4c35fd8`, on a virtual machine with eight cores:

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| a second | 42,226 | 42,475 | 42,562 |
| slowest minute against the first | **77%** | 87% | 92% |
| longest write, ms | **2,519** | **1,436** | 34 |

The first two overlapped other tests of ours, on machines that may have shared its host. Straight afterwards fio wrote as much to the bare disk for ten
minutes, and waited up to 273 ms for a write and 444 for a sync. So that disk stalls by itself, but we have not shown that it caused those two.

Those runs are warm: a node's cache holds the stamp tables of about 5 GiB, and [puts off writing](notes.md)
those of 3.4. Random writes over much more than that are cold. Here is one copy's cost with and without it, as
the store's own reads and writes of a file in memory, at depth 32
(`cargo run --release -p paddock-device --example measure -- /dev/shm io`, or `cold`).

| 4 KiB, random | Warm | Cold |
| --- | --- | --- |
| read | 1 read | 2.0 reads |
| write | no read; 1.1 writes, 8.7 KiB | 0.9 reads; 1.9 writes, 12 KiB |

## A quiet disk beside a busy one

A busy disk is throttled while any other disk on that gateway is in light use. It may then have eight small reads in flight,
or four small writes, and its large requests are sent 32 KiB at a time. From there it widens for as long as that hardly slows
its own requests, and so builds no queue. For a tenth of a second in every two it narrows again, to measure. When every disk in use is busy, none is held
back, and they share the gateway evenly. `paddock_gateway_throttled_requests_total` counts the requests that were throttled.

A disk is busy once it has had more than about 32 small reads outstanding, or 16 small writes, nearly without a break, and
has got as much done that way as it had done earlier while it kept up. For a disk that was just opened that takes about a
quarter of a second at full speed, and for any other at most about three seconds, once it has made up for the work that a stall has cost it. That is at most ten seconds of its usual work. So a popular disk can work off a hiccup
at full depth, and for that long its neighbours do feel it. One that asks for more than about 6 MiB of writes or 12 MiB of
reads at once is busy at once.

Requests that wait for an absent replica make no work for the nodes, so they do not count. They all go on at once when it returns.

This is between the disks of one gateway. A node's drive takes the gateways' reads in turn, 2 MiB of each at a time. It takes writes in order
of arrival, so only limits protect a disk from a busy writer on another host.

The aim is that a quiet disk's p99 stays within three times what it is alone. `paddock-bench neighbours` measures it with fio
over NBD, on six nodes in memory: the quiet disk reads 4 KiB at depth 1, and its neighbour has a depth of 128. The range of three runs:

| The neighbour | On another worker: times p99 alone | The neighbour keeps | On the same worker: times | The neighbour keeps |
| --- | --- | --- | --- | --- |
| reads 4 KiB | 1.2–1.3 | 68–89% | 1.9–2.3 | 31–44% |
| reads 1 MiB | 1.7–2.5 | 37–53% | 2.7 | 30–41% |
| writes 4 KiB | 2.2–2.4 | 71–86% | 2.4–**3.4** | 26–36% |
| writes 1 MiB | 2.2–3.0 | 67–78% | **3.2–4.6** | 59–79% |

These ran on 16 cores of an idle AMD EPYC virtual machine, before [the fixes for correctness](cost-of-the-fixes.md). Alone, p99 was 0.3 to 0.5 ms, and beside any neighbour at most 1.3 ms.
**Beside a writer on the same worker the aim is missed.** A gateway has a worker for every two cores, up to eight, and puts
a new disk on the least used, so disks share one only when there are more disks than workers. On a faster machine, where p99
alone is under 0.2 ms, the ratios are higher.

[The journal](fairness.md) has the details.

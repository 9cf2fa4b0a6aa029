**Superseded by [the page store](page-store.md).** Both engines that this entry compares are deleted.

# A log, or a journal with extents

**The problem.** [The store](store.md) writes a small block twice: to the journal, and later to its place. On a real disk
that is one random write for every copy, and the disk runs out of those long before we run out of CPU. A log-structured
store writes each block once, in order. We had passed it over by reasoning alone, so we built it.

## The rival

It is in commit `243acac`, under `core/store/src/log`, and `7ad0b0f` removed it. Building that commit with
`--features paddock-store/log-structured` puts it behind the same interface.

It has group commit, a checksum for each block, an index in memory, a summary in each 16 MiB segment to start from, and a
greedy cleaner that paces writers. It cleans as if its device were 80% full. It passes the seeded crash test and the test of
rot under a running store, and the checked load found no wrong answer in any of its waves.

It fails 16 of the store's 27 tests, and was never run in the simulator. It lacks any defence against rotten metadata, an
index that need not fit in memory, a second head for cold data, short records for runs of zeroes, block devices, giving
space back, and inspection. The first two would slow it down. The third would speed it up on skewed traffic.

## Both, in a real cluster

Six nodes and eight disks of 128 MiB, on an otherwise idle machine: 16 cores for the cluster in memory, and at the same time
16 for the one on the virtual disk. `bench compare --quick`, three runs of 5 s, in the order of the rows. Median and range.

| Operations a second | Extents | Log |
| --- | --- | --- |
| *On the disk* | | |
| 4 KiB random writes | 26,000 (23,700 to 27,500) | **38,000** (37,700 to 42,700) |
| skewed and mixed, 4 to 256 KiB | **29,100** (25,100 to 30,200) | 20,700 (20,100 to 20,800) |
| 1 MiB reads, after those | **1,790** (1,770 to 1,920) | 469 (458 to 489) |
| *In memory* | | |
| 4 KiB random writes | 114,000 (110,000 to 115,000) | **145,000** (120,000 to 145,000) |
| skewed and mixed | **104,000** (103,000 to 111,000) | 99,300 (94,800 to 102,000) |
| 1 MiB reads, after those | 2,730 (2,700 to 2,880) | 2,680 (2,620 to 2,690) |

| The disk's work for each guest operation, three copies | Extents | Log |
| --- | --- | --- |
| 4 KiB write | no read; 3.3 writes, 29 KiB | 20 KiB read; 0.16 writes, 25 KiB |
| skewed and mixed | 0.6 reads, 9 KiB; 1.4 writes, 28 KiB | 1.6 reads, 45 KiB; 0.1 writes, 35 KiB |
| 1 MiB read | 1.4 reads | 208 reads, while the cleaner still worked |

The log's write figure includes the time before it has to clean. Its slowest tenth of a run had 31 to 39% of the rate of its
first; with extents it was 66 to 84%.

A reboot wave cannot tell them apart. A zone stops for 3 s, under 10,000 operations a second in memory and 3,000 on the disk;
three runs each.

| | Longest stall, ms | p99.9, ms | Copied for each byte missed |
| --- | --- | --- | --- |
| extents, in memory | 6.2 to 12.0 | 4.3 to 5.4 | 1.02 to 1.06 |
| log, in memory | 8.9 to 9.8 | 4.7 to 5.2 | 1.02 to 1.06 |
| extents, on the disk | 13.7 to 16.6 | 8.0 to 10.1 | 1.00 to 1.04 |
| log, on the disk | 9.9 to 22.4 | 6.8 to 13.1 | 1.02 to 1.05 |

**Memory** can. The log needs 32 bytes for each block, which is 8 GiB for each TiB, and could be packed to 6. Extents took
334 MiB for 2.5 million objects, caches included, which is 35 MiB for each TiB, before the larger backlog below. The log must also read all of its index at
every start: with 1 GiB of data on the disk it opened in 126 ms against 31 (one run, on a busy machine).

## The choice

Extents stay. The log wins only where every operation is a small write. It loses on the traffic that guests really send,
scatters their files, and a node of 10 TB would need 73 GiB of memory. An index on the device would cure that, at the price
of the table reads and writes that extents already pay, and of more for every block that the cleaner moves.

We had expected the log to write half the bytes. At 80% full, cleaning takes nearly all of that back: it saves requests,
not bytes. On an emptier device it would do better, and we did not measure that.

## Making extents cheaper

After the data itself, the largest cost is stamp tables. A round writes each table page once, however often it changed,
and neighbours go out in one request. So long rounds are cheap. The store alone, 2 GiB, random 4 KiB writes, two runs each
on a busy machine; trust the counts more than the rates.

| On the disk, depth 128 | Device writes each | A second | Memory, MiB |
| --- | --- | --- | --- |
| backlog of 24 MiB | 1.31, 1.32 | 25,400; 19,900 | 45, 48 |
| **backlog of 64 MiB** | 1.11, 1.06 | 35,100; 25,400 | 80, 81 |

We took the larger backlog. It fills only while the device is behind, so a calm node pays nothing. It helps less as the
written data outgrows what one round touches.

It was not enough. With disks of 512 MiB the cluster still makes 4.0 device writes for each of a guest's, and reaches
2.1 times Ceph where we wanted 3 ([later 3.15](runs-for-speed.md#the-runs-on-a-real-drive)). We did not measure the cluster with both
backlogs on an idle machine. The next thing to try was to log changed table entries, and write their pages only every few rounds:
[that worked](notes.md).

The same idea failed in memory. Starting a checkpoint at 32 MiB instead of 4 cut the system calls for each write from 1.87
to 1.19, and its CPU time went from 10.5 and 11.4 µs to 12.2 and 12.4. In a profile of mixed traffic about half the time is
the kernel finding and copying pages, and we suppose that a longer round only makes those colder. So the store's CPU for
a write is what it was.

## A full file system

A store's file is thin, so its file system could fill first, and a failed write stops the node. Retrying that write would
only turn a stopped node into a hung one. Reserving the whole capacity would stop 600 nodes from sharing a machine. Instead
the driver looks at the free space, ten times a second when busy and every two seconds when idle, and the store lowers its
capacity to fit. The warning, the holding of moves and `ENOSPC` then follow with no new code. It keeps back what its journals
may yet need. A program that takes even that can still stop the node.

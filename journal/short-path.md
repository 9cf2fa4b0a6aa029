# A shorter path for the usual request

**The writes at 48 drives below were [measured on drives that were low on space](a-drives-turn.md#the-benchmark-measured-drives-that-were-low-on-space).**

**The problem.** With 48 drives, a small request cost 1.1 to 1.4 times Vitastor's CPU, and the goal is 0.5. **That goal is missed.**
By the gains below, a guided build with huge pages would cost about 0.9 to 1.1. That is computed, and leaves out the store's changes and encryption.

Unless said, figures are from eight cores of an idle machine, with thin link-time optimisation, through vhost-user-blk, on encrypted loop devices. Each is the median and range of five to seven pairs of runs of 0.4 to 0.7 s.
"Try reads from one replica, confirmed reads, smaller pieces and other rules for threads, with a switch for each" (c8f04015) has the switches, which changed in random order within one cluster.
A switch that does nothing gave 0.99 (0.88-1.06). Huge pages and the guided build need clusters of their own, which took turns.

## Where the time goes

In a profile of 48 drives at peak, the drives' threads had 66% of all time for writes and 55% for reads, and the gateway 18% and 27%. A third of the drives' part is the kernel's.

We expected a few large items of bookkeeping. There are none: no function of ours reaches 1%, and even `clock_gettime` has 0.4%. The same code costs a third as much with six drives.
So we take the cost for that of running cold. A thread wakes for one to three requests, and passes hundreds of functions whose lines and addresses it must fetch again. We used no hardware counters, so that is an inference.
Two changes follow from it, and neither touches the path's logic.

| Before ÷ after, at 48 drives | Huge pages | Those and a guided build |
| --- | --- | --- |
| a 4 KiB write's CPU | 1.14 (0.79-1.37) | 1.29 (1.14-1.64) |
| a 4 KiB read's | 1.09 (0.82-1.18) | 1.35 (1.01-1.55) |
| the skewed load's | 1.10 (0.77-1.28) | 1.25 (1.05-1.53) |
| a lone write's median | 0.99 (0.84-1.17) | 1.26 (1.02-1.56) |
| a lone read's | 1.03 (0.90-1.40) | 1.27 (1.03-1.37) |
| **At six drives** | | |
| the CPU of quiet VMs | 1.07 (0.90-1.21) | 1.19 (1.08-1.28) |
| one disk's rate of reads | 1.00 (0.90-1.10) | 0.89 (0.83-0.97) |
| its rate of writes | 0.98 (0.95-1.02) | 0.89 (0.87-0.97) |

**Huge pages.** Their gain lies within the noise of one series, but two more on a busy machine gave 1.14 and 1.10 for writes, and 1.11 and 1.09 for reads. The code alone gave 1.03 and 1.12.
[An earlier trial](cost-of-an-operation.md#what-did-not) found nothing, with six drives. glibc's `hugetlb=1` alone gave nothing either, probably because a thread's heap grows in smaller steps.
With a larger step it did, but a request's own page fault may then compact memory. So a background task joins the pages that are in use. It needs Linux 6.1, and for the code a file system with huge pages, which ext4 had here.
A busy process's resident size then includes all of its program, which a host's processes share. The first version asked `mincore`, for which the units' filter of system calls would have killed the process.

**The guided build** [was removed](bugs/guided-build-crashes.md). It was `cargo xtask deb --guided`, and trained on waves too. It took eight minutes on 32 cores with thin link-time optimisation, and has not been run with the release's fat one.
A committed profile would serve `cargo install` too, but is a large binary file that goes stale with each change. Counters that are kept in a file cannot be read unless the profile of values is off, which cost us one training.

In two runs each of `paddock-bench wave --quick --scenarios kill --rate 6000`, the kill's longest stall was 14.6 and 24.5 ms without either change, and 7.5 and 16.1 with both. The calm runs had 16.1 and 13.3, against 6.7 and 31.5.

**The floors** were the one large item, with a ninth of a gateway's time for one disk's small reads. A read searched each of up to four batches twice. It now searches once, and only the batches with a higher stamp than it has found. That was not timed by itself.

## Reads in pieces of 256 KiB

| After ÷ before, at six drives | |
| --- | --- |
| a lone 1 MiB read's median | 0.71 (0.59-0.74) |
| the same, of scattered data | 0.62 (0.55-0.75) |
| the rate of such reads at depth | 1.03 (0.99-1.20) |

Writes were cut too at first (1854b359). Two stories then failed: a write that does not fit got its first pieces stored, and those took the space that later small writes needed. So writes stay whole.

## What did not gain, or not enough

| After ÷ before | |
| --- | --- |
| The drives' threads do not preempt others (`SCHED_BATCH`): the CPU for writes; for reads | 1.00 (0.83-1.02); 1.03 (0.83-1.18). A busy machine had shown 0.90 and 0.93. |
| A node does not poll for its device: the CPU of quiet VMs; their median | 0.95 (0.89-1.00); 1.02 (0.91-1.07). Lone requests were not timed, and [an earlier trial](cost-of-an-operation.md#the-two-goals-at-2400-writes-a-second-pull-apart) lost 14% of the median. |
| Carriers for small requests too: one disk's rate of reads; of writes | 1.11 (1.04-1.18), for 1.17 times the CPU; 1.00 (0.87-1.13) |
| A gateway's thread judges its load by CPU time | nothing above a busy machine's noise |

[Cheaper reads](one-replica-reads.md#a-second-look-at-48-drives) have their own entry.

## Not built

- **One link and one polling thread for a host's quiet drives.** Among 1,000 hosts, the 160 requests of a gateway's turn go to about 148 different hosts, so a shared link would save 7% of the messages. The benchmark's hosts have one drive each, and could not show a gain.
- **One disk on many cores.** One disk made 65,000 reads and 39,000 writes a second on this machine, against goals of 250,000 and 150,000. Carriers take only the links off its thread. The rest needs a worker for each slot.

## The roofline

A bare program with the same messages, cipher and hashes took 40 µs for a write and 32 for a read at 48 drives, against our 246 and 87 on another processor.
In the profile, the kernel alone had 29% of a write's time and 30% of a read's, beside 9 and 11% that were idle. So half of Vitastor's CPU would leave our own code about a fifth of what it takes now for a write, and next to nothing for a read.
We saw no way there short of a separate path that skips the general one, in the store as in the replica.

## The comparison on six drives, before encryption

The manual had these figures until it got [those of 48 drives](earlier-benchmarks.md#speed-against-vitastor).

    paddock-bench compare --nodes 6 --loop --drive-size 768M --disk-size 64M --duration 600ms --system vhost,paddock,vitastor

Each cell is Paddock's figure divided by that of Vitastor 3.2.3 without encryption, or of an earlier build (`--against PATH`), over three to eight runs on eight cores of a busy machine.
The client's CPU counts, and vhost-user-blk's client takes [less than fio](node-data-path.md#the-comparison).
**A calm machine [favours Vitastor](cost-of-an-operation.md#the-regression-was-the-build),** in one comparison by up to a fifth. The goals for writes may then be missed.

| | vhost-user-blk | Goal | NBD | vhost-user-blk ÷ d397aac3 |
| --- | --- | --- | --- | --- |
| 4 KiB writes for each core | 2.26 (2.18-2.65) | 2.0 | 1.82 (1.62-2.06) | 1.95 (1.86-2.09) |
| 4 KiB reads for each core | **1.19 (1.12-1.41), missed** | 1.3 | 0.97 (0.94-1.06) | 1.14 (1.04-1.36) |
| skewed load for each core | **1.23 (1.12-1.40), missed** | 1.3 | 1.03 (0.92-1.09) | 1.27 (1.24-1.30) |
| a lone write's median | 0.36 (0.29-0.84) | 0.4 | 0.38 (0.32-0.59) | 0.44 (0.35-0.49) |
| a lone read's median | 0.65 (0.53-0.95) | 0.75 | 0.67 (0.64-0.98) | 0.65 (0.58-0.79) |
| at 2,400 writes a second: the median | **0.63 (0.38-0.83), missed** | 0.55 | 0.73 (0.66-0.88) | 0.44 (0.42-0.44) |
| the same: CPU | **1.13 (0.92-1.19), missed** | 1.1 | 1.26 (1.19-1.42) | 0.56 (0.51-0.60) |
| one disk's 1 MiB writes | 1.12 (0.88-1.26) | 1.0 | 1.04 (0.84-1.23) | 1.32 (1.27-1.32) |
| one disk's 4 KiB writes | 1.54 (1.36-2.26) | 1.5 | 1.49 (1.17-1.74) | 1.35 (1.27-1.49) |

On a virtual disk with flushes (`--dir /var/tmp`, without `--loop`), the ratios were 3.3 (2.9-3.7) for writes for each core, 0.71 (0.61-0.95) for a lone write, and 1.08 (0.87-1.35) for 1 MiB writes.
On files in memory, peak rates are [no higher than the first version's](cost-of-an-operation.md#the-runs-at-the-end), and a lone request takes 0.4 of its time.

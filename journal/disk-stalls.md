**Superseded in part by [the page store](page-store.md).** These runs measured the engine of extents, which is deleted.

# Stalls on a disk: the store, or the device?

*4 January 2027.*

## The problem

On a real disk one write of ten minutes had waited 132 ms, and waves had stalled for 784 and 1,099 ms. None of those runs recorded
what the disk did then. We suspected the holes that the catalogue's compaction punches, and pauses of the virtual disk.

## What we measured

We traced the block layer beside the runs, with `perf record -a -e block:block_bio_queue`, and so knew who wrote what in each tenth of a
second. Six nodes had 8 cores and one virtual disk (ext4), on a machine where other programs were being compiled.

Ten minutes of random 4 KiB writes, 14.8 million in all, over 8 disks of 256 MiB:

| In that tenth of a second, or the two before | Tenths | Longest write in each, ms: median | p99 | worst |
| --- | --- | --- | --- | --- |
| other programs wrote or discarded 20 MiB or more | 322 | 23 | 225 | **283** |
| they did not, and a store punched a hole | 2,104 | 19 | 35 | 65 |
| neither | 3,568 | 19 | 40 | 60 |

A run of 150 s gave 346, 36 and 38 ms for the last column. So every wait over 100 ms came while the kernel wrote out other programs'
files, at up to 2 GiB a second. The holes make no difference.

Waves showed the same. Of 20 faults, at 2,000 operations a second on empty disks, three stalled for over 100 ms. During the one of
177 ms the kernel wrote out 1 GiB. During that of 135 ms a profile shows it writing out too. The one of 609 ms was not traced.

## What was ours

**The benchmarks.** The machines that we measure on keep a written file in the cache for ten minutes (`vm.dirty_expire_centisecs`). A
ten-minute run that follows a build must meet that build's files. That would explain the 132 ms, but the run cannot be asked any more,
nor can the two waves. Benchmarks now flush the file system before they start.

**An operator could not have told either.** `paddock_device_operation_seconds` now times reads, writes, syncs and discards. In the ten
minutes it counted 1,492 writes and 75 syncs of over 64 ms.

We changed nothing in how the store uses its device.

## Twice the calm tail

In a wave on a disk the p99.9 is sometimes over twice that of calm, and we had blamed catching up. But the slow moments are spread over
the whole absence. While a zone is away a write needs both of the other holders, so one slow sync, which a quorum would hide, shows.
In one run 1 sync in 1,000 took over 3.9 ms, and some took 14 to 32 while the device answered within 2. The kernel's worker had waited before
it sent anything; these cores were shared, and the host took some away for up to 17 ms. On a machine that ran nothing else, three short waves on
filled disks had 0.86 to 0.98 times the calm p99.9.

## Wrong guesses

- **We watched for pauses of the device,** in which it has requests and ends none. It had none during the 609 ms: a flooded disk goes on answering.
- It does pause, for about 100 ms at a time, while a large file is deleted from a file system that is mounted with `discard`. That too is
  a reason to give a store a disk of its own.

Not tried: a higher I/O priority for commits.

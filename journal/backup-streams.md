# Backups through pipes

## The problem

A backup could go only to a local file, so a nightly job needed as much scratch space as its largest disk. A diff read its whole base, for the checksum by which `apply` knows the right disk.
With 2% of a full disk changed, the nodes sent 52 times the change. And a killed `import` or `apply` left an unfinished disk for an operator.

## How a diff knows its base

| Option | Reads for a diff | Why not, or why |
| --- | --- | --- |
| Check only the replaced blocks (`--quick`) | twice the change | Any disk passes that agrees in those blocks. Where a diff fills holes, that is nearly every disk. |
| Add a sample of the other blocks | 2.5 times | It misses a base that differs in a few blocks, such as last week's `monday` of a quiet disk. |
| Name the snapshot by an id that each restore keeps, as ZFS does | once | A raw image has no place for an id, and neither has a copy by `nbdcopy` or by an earlier release. Those chains would be refused, or unchecked, for ever, and their owner would find out at the restore. |
| Use the replicas' digests | none | They cover stamps, under the cluster's key, so no other cluster gets the same. |
| Have the nodes hash the base | once | The drives would still read all of it, and it needs a request that NBD lacks. |
| **Record each snapshot's checksum in the cluster** | twice | Chosen. |

Only the last was built. The diff's checksum was already a sum over blocks, so the next one is the last, less the old blocks, plus the new ones. The format did not change, and the check is as strict as before.

It costs one command for each export, and 17 bytes for each snapshot. **A base that this program has never exported or restored is still read once.** No cheaper check of such a base is exact, and a wrong restore is worse than one slow night.

The hash of a short last block changes when its disk grows. Deriving the checksum across that would need a special read, so it is not derived, and the next diff reads its base.
An accepted loss drops a snapshot's checksum.

## Undoing a restore

`apply` used to read its file twice, and so refused a bad one before it wrote. A pipe can be read once.

- Spooling to a file needs the scratch space again.
- Cleaning up in a signal handler misses SIGKILL.
- A timer at the leader would have to guess how long a pipe may be silent.

A copy never reconnects, so the end of its key already proves that it will never finish. The event that ends the key now undoes the copy. It rolls back to the base's id, and does not just drop the top layer:
if the base is removed meanwhile, that layer holds the base's data too.

A diff's growth cannot be undone, since nothing else ever shrinks a disk. A diff in a file is still checked first, for that reason alone.

At first a damaged diff from a pipe left its disk grown, which moves the end of a disk away from its partition table's spare copy. Shrinking it in the undoing event would have to release slots under replicas that still hold their objects, for one rare case.
So only a diff that would grow its disk is spooled, to `TMPDIR` or `/var/tmp`. If that has no room, the error asks for `disk grow` first, after which the diff needs no scratch space.

## Raw images in pipes

A raw image that is cut short is a valid shorter one, and a backup with a damaged first byte looks like a raw image. So a pipe that holds no backup needs `--size`. A full backup ends with its magic line again, for the same case in a file.

## Figures

`paddock-bench backups`, three runs on an otherwise idle virtual machine with 32 cores, with six nodes in memory and a full disk of 1 GiB.

| | d397aac3 | Now |
| --- | --- | --- |
| One disk's peak over NBD: writes; reads, in MiB/s | 333 to 409; 1,288 to 1,602 | 318 to 373; 1,039 to 1,334 |
| Import from a file, against that peak | 43 to 76% | 90 to 104% |
| Export to a file | 14 to 49% | 77 to 100% |
| Import from a pipe; export to one, both with a pipe of 64 KiB | | 69 to 99%; 25 to 37% |
| A diff of a scattered 2%: sent, times the change | 51 to 52 | 2.14 to 2.21 |
| The same if its base was never exported | 52 to 53 | 53 to 54 |
| That diff; applying it, in MiB/s | 5.1 to 5.7; 6.4 to 7.5 | 115 to 137; 52 to 70 |

Imports and exports gained by keeping eight requests of 1 MiB in flight, in place of one of 16 MiB.

With only the recorded checksum and many reads in flight, a diff sent 2.46 times its change, and reached 31 to 58 MiB/s on three busy cores. Two causes were left.
The dirty bitmap fetched the versions of all 1,024 blocks of each changed object, and now reads only the later layers.
And the gateway took that long request for an oversized load, so it throttled the new blocks in favour of the old ones: they took 310 ms against 110.

The pipe was widened to 1 MiB after these runs. On three busy cores that gained 1 to 10%, and it has not been timed on an idle machine.

## A second try at the missed goals

All on 8 cores of a busy machine, with the old and the new in turn.

**The discard of an empty 4 TiB, one request at a time,** went from 1.19 and 1.18 s to 0.99 twice. Two other runs of the new took 0.97 and 1.11. The new build had other changes to the data path too.
Each request asks each of its slots once, to learn whether the disk was taken. That read the versions of a whole object, which was a fifth of all processor time, and now reads one block's.
What is left is 2,048 round trips to 8 slots each. Asking only one slot would be faster, and would not show a take-over in the others.

**An export to a pipe** is still missed. Its reader, `cat` into a file in memory, was busy for 87% of the time, much of it spinning on the pipe's lock.
So we copied the data into a private pipe, and spliced that ("Move an export's pages into its pipe").

| MiB/s | Plain | Spliced |
| --- | --- | --- |
| a C program that only writes, median of 15 | 966 | 1,036 |
| the export | 747, 605, 634 | 690, 634, 660 |

That was no gain, and was taken out. The guess about the reader was wrong too: with a reader that stores nothing, the export still reached only 68 to 75% of the peak.
The next thing to try is the export's own thread, which hashes each byte twice and copies it once before the pipe does.

**A base that was never exported** is still read once. Only hashing at the nodes would keep the check exact. We estimate that it would send about 2.5 times the change, while the drives still read everything. It was not built.

The scattered diff sent 2.12 times its change at 127 MiB/s in the old build, and 2.31 at 98 in the new, in one run each. The cause was not looked for.

## A third try

Each pair ran in turn against one cluster, on 8 cores of a busy machine, with a full disk of 1 GiB. Every output was compared with the old program's or with the image. The figures are medians of 7 runs in MiB/s, unless said otherwise. Single runs differ by 15%.

| Change | Before | After | Verdict |
| --- | --- | --- | --- |
| 12 reads in flight and 32 buffers, in place of 8 for both: to a reader that stores nothing; to a file in memory; to `cat` into such a file | 1,124; 1,164; 873 | 1,491; 1,282; 902 | Kept. It takes 24 MiB more. |
| Start the write-back every 20 ms: to ext4; to XFS, both on a loop device in memory; to a file in memory | 1,159; 1,281; 1,290 | 1,416; 1,542; 1,256 | Kept. On ext4 the command takes 0.26 s more of processor time. |
| 12 bursts of 16 small reads, in place of 8 of 64: a diff's bytes against its change; its rate (15 runs) | 2.26, at most 2.42; 121 | 2.19, at most 2.32; 125 | Kept. |
| Hash with AVX2; and also on the receiving thread ("Hash an export's data with AVX2, on the thread that receives it"): to a file | 1,218 | 1,165; 1,081 | Dropped. The hash waits for memory, and not for arithmetic. |
| `vmsplice` of fresh huge pages; of small ones ("Hand an export's pipe fresh huge pages"): to `cat` (4 runs) | 895 | 865; 691 | Dropped. `cat` saved 0.25 s, and zeroing the pages took up to 0.75 s. |

The second try's guess was wrong: the export's own hashing was never the limit. The gateway ran dry, because a buffer that waited for the output could not be in flight.
Splicing the same pages again would need no zeroing. But a reader such as `pv` passes pages on without copying them, so a backup could change after it was written.

A diff's bytes beyond 2.07 times its change grow with the burst: 2.07 with bursts of 8, 2.34 with 64 and 2.64 with 128. Its bitmap is only 0.013. We take the rest for hedged reads, which no metric counts.

**The benchmark's export to a pipe still misses 80% of the peak, and that to a file sometimes does,** the more so because the deeper reads also serve the benchmark's own measure of that peak. Both write to memory, of which one thread allocates every page under the file's lock.
`dd` of zeroes alone takes 0.52 s for the GiB, where the peak takes 0.56. And `cat` to `cat` reaches only 45 to 64% of the peak, so no writer to that pipe can meet the goal by plain writes.
Filling a mapping of the file from several threads might meet it for a file in memory, which nobody backs up to, so it was not built.
What is left in the export itself is its map, which takes 40 ms for each GiB before the first read, and 40 ms for the start and the admin API.

With the release's build, a reader that stores nothing gets 65 to 82% of the peak. The import from a pipe got 60 to 95% in three runs, and 80 to 100% in three more. That is 476 to 706 MiB/s, after 600 to 779 in three runs of earlier builds, and the cause was not looked for.
[The benchmarks](earlier-benchmarks.md) have the other figures. Before this try they were:

| | Measured | Goal |
| --- | --- | --- |
| import from a pipe; from a file, against one disk's peak | **74** to 96%; **72** to 98%, **missed in some runs** | 80% |
| export to a pipe; to a file | **54 to 72%, missed**; **54** to 81% | 80% |
| export of a new snapshot, against an old one | 1.0 to 1.1 | 1.2 |
| a diff of a scattered 2%: sent, against the change; MiB/s | 2.3 to **2.52**; **82** to 109, **missed in some runs** | 2.5; 100 |
| the same, once, if its base was never exported | **54, missed** | 2.5 |
| a diff of one block in 4 TiB | 0.5 to 0.7 s | 1 s |
| discarding 4 TiB; with one request at a time | 0.6 to 1.0 s; 0.97 to **1.11 s, missed in one run** | 1 s |
| a read in the 32nd clone against the first; its very first reads | 1.1 to 1.2; 1.6 to 1.9 | 1.5 |

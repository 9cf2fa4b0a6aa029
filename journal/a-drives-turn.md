# Where a drive's turn goes

**The problem.** With 48 drives a small request cost 1.4 times Vitastor's CPU, for a goal of 0.5, and the drives' threads had over half of it. [The last attempt](short-path.md) inferred that their code runs cold, and built no shorter path.
This one counted, and shortened the path. **It gained about 2% at peak and 8% at a light load.** The largest find was a mistake in the benchmark.

## The benchmark measured drives that were low on space

A lone write made 6.2 messages each way, where three replicas need three. We first suspected probes and heartbeats. But the extra three came with each write.
The drives had 256 MiB, and a drive with less than that free has its gateways reserve space before each write. So every write of the earlier table of 48 drives made two round trips.

With `--drive-size 768M` the same program's write cost 1.00 (0.81-1.11) of Vitastor's CPU instead of that table's 1.44, and a lone write took 0.57 (0.57-0.72) of its time instead of 0.66. **That is a change of method, and no gain.**
The figures for writes at 48 drives in [the short path](short-path.md) have the same flaw.

## The count

These are from 165cf873's trial build at 48 drives, on eight cores of a crowded virtual machine, which has no hardware counters. `perf record` sampled `cpu-clock`, or every 37th system call and switch. Allocations were not counted.
The two columns with writes still have the reservations.

| For each operation, on all its drives | 4 KiB read | 4 KiB write | Quiet VMs |
| --- | --- | --- | --- |
| requests to drives, computed | 2 | 6 | 3.6 |
| switches of a drive's thread | 0.81 | 1.87 | 5.7 |
| `epoll_wait`, which begins a turn or polls | 1.09 | 2.17 | 11.5 |
| receives; sends | 0.55; 0.92 | 1.41; 1.79 | 3.8; 3.8 |
| submissions to the device | 0.39 | 1.01 | 2.1 |
| the device's requests | 1.01 | 1.43 | 4.0 |
| writes of the note | 0 | 0.76 | 1.2 |

So a drive's thread wakes for two or three requests even at peak. It takes about 100 µs for that here, and passes some 530 functions, which fill 510 KB.
The next table is from c5debcb2, with drives of 768 MiB.

| Percent of a drive's thread | Read | Write |
| --- | --- | --- |
| *µs for each operation* | *87* | *202* |
| kernel: sending, with the loopback's receiving side | 16 | 7 |
| kernel: sleeping and waking | 8 | 5 |
| kernel: receiving | 2 | 4 |
| kernel: the device, interrupts and the rest | 21 | 22 |
| ciphers and hashes, with the glue of `ring` | 7 | 11 |
| copies and the allocator | 7 | 10 |
| the store | 8 | 14 |
| the replica, the view and their types | 10 | 8 |
| links, rustls and the wire | 8 | 5 |
| the loop, the driver, containers and libc | 13 | 14 |

On an idler day the bare program of [the roofline](short-path.md#the-roofline) took 32 and 40 µs, with its gateway. The kernel's part of our drives alone is 41 and 77 µs here.
Beside the drives, the 48 liveness threads had 5% of the daemons' CPU at peak. The switch by which `paddock dev` fails a drive costs that drive's thread 1%.

## What was changed

| Commit | Change |
| --- | --- |
| 6c224f31 | While no resync has a task, a guest's request no longer brings a pass over the resync, the scrub, the reclaim and their deadlines. The simulator checks that such a *lull* outlasts no deadline. |
| 56a3d488 | A store's read brings no pass over its upkeep, and uses no box and no ordered map of open reads. |
| d4ce4199 | A frame is encoded where it will lie, and written from where it was encrypted. |
| c5debcb2 | The drive's record, its place in a slot and its peers' names are looked up once for each view. |
| b2334596 | Each large answer is sent before the next is decrypted and checked. |

These are medians and ranges of seven pairs of 0.5 s, on eight cores of an idle machine, with thin link-time optimisation.

| After ÷ before, all five | CPU | Median time |
| --- | --- | --- |
| 48 drives, in two series: 4 KiB writes | 0.97 (0.89-1.10); 1.00 (0.96-1.13) | |
| 4 KiB reads | 1.01 (0.97-1.09); 0.96 (0.83-1.06) | |
| the skewed load | 1.01 (0.93-1.05); 0.96 (0.88-1.02) | |
| a lone write | | 0.96 (0.85-1.00); 0.97 (0.92-1.11) |
| a lone read | | 0.96 (0.88-1.18); 1.04 (0.77-1.21) |
| Six drives: quiet VMs | 0.92 (0.86-1.01) | 0.92 (0.80-1.07) |
| 4 KiB writes; reads | 0.99 (0.96-1.03); 0.99 (0.90-1.02) | |
| a lone 1 MiB read: fresh; aged | | 1.03 (0.93-1.09); 0.97 (0.88-1.29) |
| Files in memory: 4 KiB writes | 0.96 (0.88-1.04) | |
| 1 MiB reads; writes | 0.95 (0.87-1.04); 0.99 (0.85-1.16) | |

**No change's own gain stands out from the noise.** Switching the first two off within one cluster cost 1.04 (0.90-1.11) for writes and 1.13 (0.89-1.33) for reads at 48 drives, and 1.00 (0.90-1.07) for quiet VMs.
The third and fourth were not timed alone. Only the fifth concerns large reads. On the crowded machine it gave a lone one 0.93 (0.89-1.08), which the idle one did not confirm.

We had added up the profile's shares of what we removed, and expected 10%. Our guess is that the first function to touch a cold line pays for it, so that its cost moves on to the next.

## What gained nothing

Commit 35573a0e has the switches, which changed in random order within one cluster on the idle machine.

| CPU, on ÷ off, at 48 drives | Writes | Reads | Skewed |
| --- | --- | --- | --- |
| A turn holds its replies once while the device has work | 1.01 (0.91-1.10) | 0.99 (0.88-1.23) | 1.15 (0.93-1.23) |
| It also waits for the device alone, for up to 0.5 ms | 1.15 (0.97-1.32) | 0.98 (0.88-1.28) | 1.07 (1.00-1.23) |
| The same for up to 3 ms | 1.05 (0.85-1.16) | 1.06 (0.83-1.17) | 1.06 (0.87-1.17) |
| A small commit waits for the one in flight | 0.97 (0.82-1.06) | | 1.06 (0.87-1.21) |

- **The crowded machine misled us.** There the second row gave 0.92, 0.88 and 0.95. A nap of 2 ms between turns gave 0.90, 0.92 and 1.05 there, and one of 0.7 ms cost 3 to 12%.
- **Fewer commits in flight, on a disk that flushes.** For 70% reads at depth 8, one small commit gave 1.04 (0.95-1.13) of the rate, and two 1.03 (0.95-1.16). So [the earlier hint](one-write-for-a-commit.md#what-each-part-gained) of 12 to 22% was noise.
  One commit of any size gave small writes 1.07 (1.00-1.16), and 1 MiB writes 1.42 (0.63-1.62). It would leave a fast drive idle while each commit is encrypted, and we have no such drive to time.
- **No polling for the device.** Quiet VMs cost 1.00 (0.92-1.06) of the CPU, and their median rose by 8%. The wake-up costs what the polling did.
- **Ordering the hot functions in the program,** by the linker's `--symbol-ordering-file` from a profile. They had lain on 290 pages, and need 125. The kernel's share of a drive's thread went from 47.5 to 47.3% for reads, and from 38.2 to 37.0% for writes, so our share did not fall.
- **Pieces of 128 or 64 KiB for large reads,** now that each is sent at once. A lone read took the same time within 3%, and streams lost 7 and 15%.

## Against Vitastor, before and after

[The benchmarks](earlier-benchmarks.md#speed-against-vitastor) have two series of 1004506b, which also has [the gateway's changes](gateway-path.md). No idle machine had Vitastor, and the load of this one was near 80.
The table before them was from an idle machine, so **the two do not compare, and most of the difference is no gain.** Vitastor's write took 253 µs here at one time and 333 at another.

| ÷ Vitastor | The earlier table | 165cf873's trial build, on this machine | 1004506b ÷ that build, in turn |
| --- | --- | --- | --- |
| 48 drives: CPU for a write | 1.44, with reservations | 1.00 (0.81-1.11) | 0.84 (0.77-0.95) |
| for a read | 1.38 | 1.45 (1.26-1.51) | 0.86 (0.77-0.87) |
| for the skewed load | 1.50, with reservations | 1.47 (1.29-1.58) | 0.85 (0.84-0.85) |
| a lone write's time | 0.66, with reservations | 0.57 (0.57-0.72) | 0.74 (0.66-0.83) |
| a lone read's | 0.89 | 1.01 (0.89-1.02) | **1.18 (1.01-1.23)** |
| With flushes: a lone write's time | 0.53 | | 0.97 (0.84-1.18) |
| the rate of 70% reads | 1.55 | | 1.06 (1.00-1.10) |
| the rate of 1 MiB writes | 1.57 | | 0.99 (0.91-1.31) |
| Six drives: a lone 1 MiB read, fresh; aged | 1.40; 1.57 | | |
| CPU of quiet VMs | 1.50 | | |

The last column includes what thin link-time optimisation gains, which the trial build lacks. Its slower lone read is three runs, and was not traced.
Vitastor's B-tree library and one library of its monitor were older than the revisions that it asks for, and one call needed an `#ifdef` to build without RDMA.

## What stands in the way

- **Small requests.** The kernel has 47% of a read on a drive's thread and 38% of a write, and ciphers and hashes a tenth more. If all our other code there were free, a read would still cost about 0.7 of today's total.
  Vitastor sends one pair of messages for a read, and we send two, [so that no answer depends on a clock](one-replica-reads.md).
- **Fuller turns** cannot be had by waiting. A drive among 48 gets about 3,000 requests a second at this peak, so a wait that gathers more is longer than the device's work.
- **A lone 1 MiB read.** In a trace of 1,920 µs on the crowded machine, the gateway's one thread got its first data after 900 µs, and was busy from then on. That was before it copied pieces as they arrive.
- **Encryption** was not worked on, beyond one copy fewer for each read of over 16 KiB and each small write. The cipher has 4% of a drive's thread for small writes, and 11% for large reads.

Not built: one thread for a host's quiet drives, which this benchmark could not show; holding back a third replica's writes; and one system call for a whole turn, [which was tried before](io-uring-sockets.md).

# A node's CPU for each operation, and its wake-ups

The goal is twice Vitastor's writes for each core, and 0.4 of its wait for a lone write. At the start Paddock had 1.09 and 1.12
through NBD. [The benchmarks](earlier-benchmarks.md#speed-against-vitastor) have the figures at the end. Most of the gain at peak is the
store's and the gateway's.

Unless said, figures are medians of three runs of about a second, taken in turn, with six nodes on write-through loop devices and fio over NBD.
They had eight cores of a very busy virtual machine, and no link-time optimisation. A build differed from itself by up to 30% at the worst
times, so **a difference under a tenth means nothing here**.

## The comparison

`paddock-bench compare` now keeps all systems running, and has them take turns at each job. It counts the client's CPU, since Vitastor's client
runs inside fio. Debian's fio cannot speak vhost-user-blk, so the benchmark makes that load itself. That takes 1.5 µs for an operation at peak, where
fio's NBD engine takes 10. With 10 µs added instead, the 1.77 for writes would be about 1.55.

Vitastor was 3.2.3, with CRC32C, `immediate_commit=all` and no encryption. Its B-tree library and one library of its monitor were not at the revisions that it pins.

## Where the time went

Percent of a node's CPU, before the store's map was packed:

| | store | kernel | wake-ups | allocator | copies | hashes | TLS | replica and view | links and ring |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| writes at peak | 36 | 17 | 12 | 10 | 4 | 4 | 3 | 6 | 3 |
| reads at peak | 19 | 26 | 14 | 4 | 5 | 4 | 4 | 10 | 5 |

The store decoded and encoded a whole group for each write. Since that was cured, no function of ours has over 3%. At a light load the kernel has half.
A write at peak now takes 59 µs in all, against 31 for a bare program that does only the necessary work.

## Polling: kept

| p50, µs; the nodes' CPU, µs | lone write | lone read | 2,400 writes a second, at random |
| --- | --- | --- | --- |
| sleeping | 383; 563 | 183; 119 | 569; 597 |
| polling for the device | 309; 559 | 149; 130 | 528; 664 |
| **also for the next request of a chain** | 216; 1,113 | 132; 719 | 518; 650 |
| *Another series:* sleeping | 289; 405 | 220; 159 | 498; 599 |
| polling for 2 ms after everything | 183; 1,091 | 134; 862 | 362; 2,401 |
| sleeping, each node pinned | 281; 355 | 214; 155 | 453; 465 |

Polling whenever the device had work cost reads at peak 11% of the nodes' CPU. So the thread polls only while its spells of work are short, which also rules out slow drives.

[We once refused](wake-ups.md) to poll for the next request, and the price is as we feared: one guest at depth 1 keeps up to six threads spinning.
It buys that guest 30% off a write. The threads yield at each look, and stop when they lose their core. Requests that come at random make no chain.

Polling after everything is the setting `poll_microseconds`, and pinning is `cores`. At peak, pinning saved between nothing and 19% of the nodes' CPU.

## Flushes: shared

A commit's writes have `RWF_DSYNC`, which costs nothing without a write cache. With one, the kernel may flush for each, and a commit in aged space has many.
On a virtual disk with ext4, through vhost-user-blk:

| A second; flushes for each | each write durable | **over two writes share a sync** |
| --- | --- | --- |
| 4 KiB writes | 10,800 (9,200-11,100); 0.50 | 15,100 (14,100-15,200); 0.23 |
| one disk's 1 MiB writes | 116 (110-143); 26 | 209 (198-235); 2.2 |

Before this change Paddock had 1.4 times Vitastor's small writes on that disk, 2.3 times for each core, and 0.64 of its large writes.
A light load did not change. The kernel's word on the cache chooses only between two safe ways.

## What gained nothing

- **One wake-up for many completions.** With `DEFER_TASKRUN` the thread waited in the ring for all its operations, for up to 250 or 1,000 µs. It slept as often as before, and
  took 10 to 18% more CPU for a write, on three nodes. "Try waking a drive's thread once for many completions" has it. The first version hung, since it looped for as long as the ring's flag for pending work was set.
- **Pausing between turns,** and one commit in flight instead of four.
- **tcmalloc, mimalloc, and huge pages for the heap.**
- **Read buffers that are not zeroed.** They stayed, with the writes of aligned data that need no copy. Those were not timed by themselves.

## Eight drives against one

The machine is the limit, as far as we can see. On 16 cores, four drives gave 2.1 times the writes of one with 1.9 of the host's cores busy. Its CPU for a write did not rise:
24.4 µs against 25.4. Later, through vhost-user-blk, two drives took 12.6 against 13.6. One drive's peak keeps 5.5 to 6 cores busy in all, with the other
two hosts, the gateways and the loop devices. Five times that needs about 30. **It has not been shown.** [Later runs](peak-of-many-drives.md) had 32 cores.

## Link-time optimisation

The one run that was to time it failed for mistakes in its set-up. [A later entry](cost-of-an-operation.md) measures it.

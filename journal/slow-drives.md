# Slow drives and open disks in the benchmarks

The main job was tuned on drives in memory, with a few hundred disks open. [It fails](time-with-open-disks.md) on drives that take time, and with a VM on every disk.
`paddock-bench` could show neither. It now has `--drive-latency`, `open-disks`, and four short trials: `catch-up`, `rejoin`, `new-clone` and `idle-tokens`.

All figures here are single runs of release 0.4.0, on four cores of a machine that was compiling on all of its cores. They show that a benchmark finds its fault, and are no figures to publish.

## Drives that take time

| Option | Verdict |
| --- | --- |
| `dm-delay`, `null_blk`, ublk or NBD | The kernel at hand has none of them. |
| `paddock dev fail-drive --how slow` | It sleeps in the drive's thread, so requests do not overlap, and its 20 ms are fixed. |
| A delay inside the store | Release 0.4.0 could not be measured in the same way. |
| A loop device over FUSE | Not tried. It would give the store a block device, for one more thread in each request's path. |
| FUSE over each store's file | Chosen. |

Each drive serves its requests in turn, at the lower of its two limits, and answers one latency later. A sync takes no time, as on a drive that is protected against the loss of power. The event log stays in memory.
The drives' threads have a high priority and no timer slack, since hardware does not wait for its host's processors.
`paddock-dev` calls the mounts before it starts or wipes a node, so they also serve nodes that join. The mounts are in a namespace of the benchmark's own. None was left after SIGTERM, and none was visible outside after SIGKILL.

fio measured one such drive through io_uring, for two seconds a row. Its limits were 50,000 requests and 500 MiB a second.

| | 0.1 ms | 2 ms | The benchmark's CPU for each request |
| --- | --- | --- | --- |
| one read of 4 KiB at a time, median | 0.18 ms | 2.11 ms | 120 to 180 µs |
| one write of 4 KiB at a time, median | 0.14 ms | 2.11 ms | 70 to 160 µs |
| 32 writes at a time | 32,200 a second | 13,000 a second | 26 to 31 µs |
| 256 reads at a time | 48,900 a second | 43,200 a second | 25 µs |
| 8 reads of 1 MiB at a time | 498 MiB/s | 499 MiB/s | 0.8 ms |

So FUSE adds 0.04 to 0.11 ms, and a drive at its limit costs more than a core. The slowest 1% of single requests took 0.5 and 6 ms, on that busy machine.

## Open disks

A process may have 20,000 open files there, so child processes hold 10,000 disks each. Each disk has a client name of its own, as a VM would, and its blocks are read back before it is closed.
With 20,000 disks on 8 nodes and 26 gateways, the stores took 155 KB for each disk, a gateway 23 MiB and a holder 6 MiB.

## How long after an event the guests went on

A stall that spans a cut says little, since the cut's length is chosen. So the load's longest wait is sampled every 10 ms, and counted from the event at the earliest. That also counts a stall which begins after the event.

## What release 0.4.0 does

| Command | Figure |
| --- | --- |
| `catch-up --drive-latency 2ms`, the reboot | 1.5 MiB/s, where the drive had 183 to spare; three copies after over 40 s |
| the same, the rebuild | 8.2 MiB/s; over 40 s |
| `rejoin` | guests went on 38 s after the rejoin; 28 s with `--busy 30s` |
| `new-clone` | 23 s; with `--disks 200000` over 60 s, by when a node had 2.8 GiB |
| `idle-tokens` | 8.9 s at the host with the tokens, and 0.34 s at another |

## A wrong guess

A levelling has something to copy only if a running replica has missed writes, so its trial cuts the gateway off from one zone first. With a cut of 30 s, two runs ended after copying only 36 of the 180 MiB that were expected. That looked like a levelling which skips blocks.
In fact the zone had begun to fetch from the other nodes after about 20 s, and had got most of the blocks during the cut. The cut now lasts 10 s at most.

# Requests that nobody had tuned for

`paddock-bench transports` times cold data, sectors, misaligned writes and clones through all three interfaces. The interfaces differed little. The largest gaps were in the gateway's core, and so the same for each.

Figures are from short runs through vhost-user-blk on a busy machine, as in [the entry on threads](gateway-threads.md).

## Partial writes

A partial write reads its block and writes it, under the block's lock. Eight sectors in a row thus took sixteen round trips.

| Option | Verdict |
| --- | --- |
| Send part of a block to the replicas | Not built. A replica that had missed the previous write would make a different block under the same stamp. |
| Cache the blocks that were last written | Not built. It would save the read at depth 1, but not the eight writes in a row. |
| **The write that has the lock takes on those that wait for it** | Chosen. If they cover the block, nothing is read. |

| A second | before | merged | aligned 4 KiB |
| --- | --- | --- | --- |
| sequential 512 bytes, depth 32 | 6,100 | 42,800 | 24,700 |
| sequential 4 KiB shifted by 512 bytes, depth 32 | 7,900 | 15,800, and 22,000 through NBD | 24,700 |
| sequential 512 bytes, depth 1 | 1,860 | 1,720 | 2,490 |
| random 512 bytes, depth 128 | 18,500 | 21,600 | 32,700 |
| random shifted 4 KiB, depth 128 | 11,300 | 11,300 | 32,700 |

Nothing merges in the last three rows, so their differences are noise. **The last is now the worst gap.** Each such write reads and writes two blocks, as two pieces.
One piece for both would halve the requests, but a sequence of such writes would then overlap and run one at a time. [A later change](cost-of-an-operation.md#what-gained) does that for writes that overlap none.

## Clones

A read of a clone asked the clone's slot, and then the base's. The first cannot be skipped, since only its replicas can tell that another gateway has taken the disk.
Now the two are asked together if six of the clone's last eight reads have needed the base. A wrong guess costs one needless read.

A lone read of a new clone took 1.73 times as long as one of a plain disk on 6 nodes. Afterwards, on 48 nodes, it took 1.17 times as long. At depth the rate stays at 0.6 of a plain disk's, because there are still twice the requests.

The base's call is older than the clone's, and so would accept the clone's late replies. Our first story for that passed without the guard, because a quorum hides one wrong answer. It now lets one replica miss the base's write.

## Cold data, and 48 nodes

With one block in each MiB of 100,000, writes kept 0.8 to 1.0 of their rate, and reads 0.9 or more.

On 48 nodes that share eight cores, a link seldom carries a batch. At peak the gateway's CPU rose from 26 to 38 µs for a write, and from 18 to 25 for a read. That of the nodes doubled and tripled.

## NVMe/TCP's large reads

They reached 87% of NBD's (the median of 15 runs), although the gateway took about the same CPU for both. We suspected BBR's pacing on loopback, but Reno changed nothing.
The fault was in the benchmark's client. It sent new commands only when its receive buffer was empty, which in NVMe/TCP it seldom is, since a completion follows the data.
Both clients now send before they wait for data, and the ratio is 96% (69 to 132). The gateway did not get faster by that.

# Questions for separate machines

One machine cannot answer these.

1. **Does a real loss of power lose an acknowledged write, or leave a node that cannot start?** Our tests cut the power of drives that we imitate ourselves. They share our beliefs about what a kernel and a file system keep.
2. **How long does a guest stall in a wave with a second failure, over a real network?** On loopback a dead peer's sockets close at once, and a round trip takes microseconds. A real host dies in silence.

Five storage hosts in five zones, and one host for the load, are the fewest that can have stand-ins and a second failure.

## The first run, at f77e60a8

Each storage host was a virtual machine with 4 cores and two stores on ext4. The network went through tunnels in user space, and the hosts' processors may differ by a factor of two.
The load was the benchmarks' mix on 16 disks. Its peak was 5,250 operations a second.

**Losses of power: nothing was lost.** In 170 s at the peak, all five hosts lost power together ten times, and single hosts nine times. Every node started, and no operator was needed.
None of 429,636 reads was wrong, among 797,986 writes, and a scrub found no damage. The longest stall was 1.8 s, of which the hosts were off for about one.
Seven of the blackouts kept the notes in memory, so that a drive behind its note would have shown a lost write even if no read had met it.
The cut drops what the kernel has not synced. It keeps direct writes and tears no block, so a drive's volatile cache is still only imitated.

**A wave with a second failure,** at half of the peak. One host was reserved, stopped for 12 s and started. Each row ran once.

| Trial | Longest stall | p99.9 |
| --- | --- | --- |
| calm | 46 ms | 29 ms |
| the wave alone | 81 ms | 50 ms |
| another host falls silent and loses power while the first is away | 71 ms | 26 ms |
| the same, with the founder | 44 ms | 25 ms |
| the same, a second before the first returns | **108 ms** | 34 ms |
| another host sends 200 ms late, and its drive does 50 operations a second | 63 ms | 32 ms |

## A third question: 600 nodes

**Is the stall of a wave at 600 nodes a fault of the product, or of 600 processes on 32 cores?** [One machine](six-hundred-nodes.md) shows 4 to 24 s, while all nodes dial at once and starve the gateways. It cannot show what happens when they do not share cores.
The same goes for founding, `maintenance begin` and a blackout.

Sixty storage hosts of 4 cores with ten nodes each, and four hosts for the load, give a node eight times the processor that it has on one machine. That is still far less than a real host, so a pass would carry over.

**The stall comes from the shared cores.** At a744c78a, 600 nodes in 20 zones were founded at the first try, and made 40,000 disks in 3.7 s. Four gateways put 10,000 operations a second of 4 KiB on 256 of those disks.
None of 1,980,729 reads was wrong, and no request failed. The network went through tunnels in user space, so the median request took 2 to 6 ms.

| Trial | Longest stall | p99.9, worst gateway | |
| --- | --- | --- | --- |
| calm | 68 ms | 36 ms | |
| three waves of 30 nodes, away for 15 s, each with a crash in another zone | 257, 294 and 378 ms | 76 to 89 ms | `maintenance begin` took 7.5, 8.4 and 7.9 s |
| all nodes are killed for 5 s, and lose their notes | 8.4 s | | all slots were verified 63 s after the start |
| 60 nodes join | 89 ms in the first 42 s | 49 ms | settled after 86 s |

Each wave's longest stall fell within `maintenance begin`, while the hosts were about 60% busy with new links. The stop and the crash cost at most 84 ms, and the return at most 292.

## The first two questions again, for format 2

The store's commits, its flushes and its buffers have changed since the first run. So the same six machines repeat the losses of power and the waves.

The program was that of ba4d5b32. The peak was 9,800 operations a second, so the waves had almost twice the earlier load.

**Losses of power: nothing was lost.** In 170 s at the peak, all five hosts lost power together ten times, and single hosts nine times. Three of the blackouts kept the notes.
None of 530,706 reads was wrong, among 979,882 writes. No operator was needed, a scrub found no damage, and the longest stall was 1.7 s.

**The waves stalled for longer than in the first run, and miss the goal of 100 ms.** Each row ran once, so we cannot say how much of that is the load, the machines or the code.

| Trial | Longest stall | p99.9 |
| --- | --- | --- |
| calm | 49 ms | 29 ms |
| the founder falls silent and loses power while the first host is away | **154 ms** | 106 ms |
| another host does, a second before the first returns | **255 ms** | 184 ms |
| another host sends 200 ms late, and its drive does 50 operations a second | **142 ms** | 102 ms |

In the two trials with a loss of power, the longest stall came 5 to 6 s after the first host's return. The second failure itself cost under 50 ms.

## The main job at full size

**Where does the time go among 1,000 nodes of 12 drives, with 200,000 disks and 250,000 operations a second?** One machine is [nearly full at rest](cost-at-rest.md#at-full-size) with 600 nodes of one drive, and fails in its first wave.
It cannot say which of the costs that grow with the cluster matter when nodes do not share cores. A node of that size needs about 1 GiB with its stores, so the nodes alone need eight such machines' memory.

A hundred hosts of 8 cores with ten nodes each, and fifty of 4 cores with one gateway each, are the fewest that leave a control thread about one core. Seven hosts first rehearse the steps, to learn what the tunnels carry.
[Where the time goes](where-the-time-goes.md) has the answer.

**After the first cures: does an event still tip a host over, and what is the next cost?** The first run lost every event to one or two hosts whose tunnels were full. So the second has 200 storage hosts of 4 cores with five nodes each, which halves the packets in each tunnel for the same cores.

**With all cures: are guests served sooner after a cold start, and does a wave hold at the full rate?** The third run has the second's machines. Its false alarm cuts only the links to the grantors, where the second froze the nodes.

**For the release: does a wave now begin, and do cheaper arrivals and a quicker start shorten the guests' stalls?** One machine shows that the steps cost less, but not whether guests waited for those steps or for the handshakes beside them.
The fourth run has the third's machines and load, since fewer hosts would not compare, and the first run's fuller ones lost every event to their tunnels. It leaves out the false alarm, the joins and the full rate, for which nothing has changed.

## With every disk open

**With 1,000 nodes, 1,000 gateways and 200,000 open disks, how much of a stall is Paddock's? And why did rejoins take 8 to 13 s, and a cold start 48 s or more?**
[One machine](time-with-open-disks.md) holds 40 nodes, 255 gateways and 40,000 open disks. It shows neither a voter that feeds 125 gateways, nor a gateway whose disks lie on 4,000 drives.

The storage hosts are those of the earlier runs. Fifty load hosts of six cores have twenty gateways each. The guests make 30,000 requests a second, and not 75,000, to keep the tunnels calm.
Each load host also times bare quorums, so that each stall can be set against what the testbed took at that moment. Seven hosts first rehearse the steps.

**The machines could not carry that size, so a second run has half of it.** The twenty hosts of the first grantors have eight cores and one node each, and the other 160 have three nodes.
A third run repeats only its opening and closing, to see whether [the cures for a boot storm](boot-storm.md) keep running guests going.

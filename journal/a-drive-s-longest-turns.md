# A drive's longest turns

*10 January 2027. The figures are from `paddock-bench idle-tokens`, in the profile `trial`, on four cores of a machine with a load of 30 to 70 on 32.*

## The problem

With 100 disks of 64 TiB, each of three drives has about 260,000 slots. One node's restart stalled every guest for about 0.5 s, even on a host that has none of those disks. Both remaining drives are in every quorum, so a long turn of either stalls all guests.

The limit is the epoch's own way to the drives. No answer depends on any of the work below. We sampled stacks with `perf`, and looked for runs of samples in one function.

| When | What one turn did | ms | Cure |
| --- | --- | --- | --- |
| The node stops | It set a task for each slot's levelling, and looked at all again in each later epoch. | 300 | A. Slices of 256, which go on where the last epoch's had stopped. |
| It rejoins | It dropped, or parked and woke, the tasks of all levellings. Such a task takes no place, so nothing ended the loop. | 330 | B. After 256 such tasks, bulk tasks rest for 2 ms. |
| Each entry | It looked up every move that it had reported. | 130 to 190 over several entries | C. Slices. A report that is forgotten late is repeated without effect. |
| Each epoch | It looked up every move's holders, to find handovers. | 20 to 40 | Only fills can hand a seat over, so levellings are skipped. |

A fill is still noted in its epoch's turn, because its old copy must not answer. So is a levelling in a slot that is unverified or has resynced objects.

## Figures

One build had a switch for each of A, B and C. The last cure was always on, and was not timed by itself. Each figure is one run. Those in brackets had the node away for 3 s, and the others for 8 s.

| | Longest stall at another host, ms | At the host with the tokens | From the start to three copies, s |
| --- | --- | --- | --- |
| before | 499 | 489 | 8.2 |
| all switches off | 519 (390) | 521 (591) | 10.5 (6.8) |
| A | 566 (398) | 588 (414) | 16.6 (30.5) |
| A and B | 240 | 524 | 12.5 |
| A, B and C | 161, 153 (97; 121 while profiled) | 468, 590 (440; 582) | 12.2, 9.0 (8.9; 15.7) |

A alone shows no gain, since the longest stall is then the rejoin's. In the profile, the turn at the stop fell from 300 ms to 16.

**The cost.** The last of 260,000 levellings gets its task 2 s after the epoch, but the tasks ran for 4 s anyway. A live bulk task may wait 2 s behind as many obsolete ones. The time to three copies may be up to 2 s longer. The runs vary too much to show that, and we did not find out why A alone once took 30 s.

## A wrong guess

We expected shorter turns to help the host with the tokens too. They did not: its stall is that of its excerpt.

## What stands in the way

The goal of 100 ms is missed. These are processor times from the same profiles.

- **An epoch that changes every slot.** Each node applies it in about 70 ms. Its source then cuts the excerpt in over 100 ms, and the gateway with the tokens takes 175 ms to take that in. These follow each other.
- **Anti-entropy plans a cycle in one turn,** of 50 to 70 ms. Drives that began together do so at the same moment.
- **A drive's own rejoin** took 80 ms for the fills that return its seats. It holds none of those seats yet.
- Waking the parked tasks takes 70 ms if all slots have one. B made that rare here, but it is not sliced.
- Each epoch still lists the drive's moves, in 15 ms.

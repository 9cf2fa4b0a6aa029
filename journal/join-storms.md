# What guests feel when twenty nodes join

Two runs in three of the whole wave had stalled for 2 to 9 s in their last scenarios, and the joins' p99.9 had risen from
about 15 ms to between 18 and 47. The machine's host had been short of CPU, but much code had changed too.

## The stalls of seconds were not a regression

**Our first suspect was wrong.** A popular disk that falls behind looks busy, and a busy disk [gives way](fairness.md), so it
might never catch up. We paused the gateways for 0.3 and 2 s under load, and in other runs set spinning processes on the
cluster's cores for 5 s. In none did a single request give way. With 30 nodes on 16 cores, one run each:

| | 0ac3705 | 961dbc7 |
| --- | --- | --- |
| gateways paused for 2 s, at 14,000 operations a second: p99.9, ms | 2,146 | 2,130 |
| 6 cores taken away, at 17,000 | 10 | 8 |
| 12 cores taken away | 3,604 | 2,867 |

The load does not slow down when the cluster does. So once the cores that are left cannot carry it, the queue grows for as
long as that lasts, in the old code as in the new. We had also seen worse times at 600 nodes. Run in turn at 300, the newer code
was the quicker: 7 s against 18 to create the disks, 25 against 34 for a cold start, and a stall of 31 ms against 855 in the wave.

## The joins' tail was one moment

Latency over time showed the same shape in every run: 30 to 96 ms in the 400 ms after the first moves were opened, and
10 to 20 from then on. In a rebalance of 20 s, that one moment is the whole p99.9. Two things met in it.

- **A newcomer had seen no guest**, as it had no slot, and so set off at the pace for an idle cluster. We had closed this very
  hole for [a returning node](catching-up.md), but a newcomer's second of grace ran out while the targets settled.
- **Twelve hundred handshakes.** Each of 20 newcomers linked to 30 sources, and each of 32 gateway workers to each newcomer.

30 nodes on 16 cores, 6 GiB, 20,000 operations a second, with other work on the machine's other cores. One figure for each run:

| | worst as the moves begin, ms | p99.9, ms | times calm | rebalance, s |
| --- | --- | --- | --- | --- |
| before | 65, 31, 81, 58 | 23, 13, 39, 25 | 3.9, 3.3, 5.3, 2.0 | 24, 14, 25, 17 |
| a newcomer assumes guests | 56 | 20 | 3.2 | 18 |
| that, and moves may slow to 3 MiB/s instead of 12 | 45 | 15 | 2.5 | 58 |
| that, and the first rounds open few moves (three variants) | 11, 16, 18 | 10, 12, 13 | 2.2, 1.7, 2.4 | 16, 16, 23 |
| **that, and three nodes a round get their first moves** | 30, 24 | 18, 20 | 2.7, 3.3 | 26, 27 |

The rows were not run in turn, except the last with the last two runs of the first. [The measured pairs](runs-of-the-wave.md) are
from a quiet machine.

The lower floor only looks better: it spreads the same moment over three times as many requests. Starting with few *moves* worked,
but made a storm of 7,000 empty slots too slow for its test. Handshakes come with nodes and not with moves, so the round counts
nodes. That needs no memory in the steward, and costs a single newcomer nothing.

**On a quiet machine with 32 cores, the gain did not show against the older code.** In turn with 0ac3705, p99.9 was 15, 10 and 19 ms against
15, 9 and 10, and the rebalance took 21 to 26 s against 28 to 31. In turn with 961dbc7, the two calm pairs had 8.1 and 8.3 ms against 8.2 and 9.2. The
first moment had gone from 18 and 22 ms to 10, but with 32 cores it had never stood out from the scattered hiccups of 20 to 30 ms that follow.
So the change helps where cores are few, and does not settle the goal.

The third pair ran while the host withheld CPU, and the new code fell 1.9 s behind, over 25 s, beginning as the moves began. Twenty newcomers at
their slowest still copy 240 MiB/s, which takes about three cores. So the lower floor may be worth more than it looked: the next thing to try is one floor
that all the newcomers share, measured with cores taken away.

Some of what is left is launching twenty processes on the cluster's own cores, about 25 ms of CPU each, which no real cluster would feel.

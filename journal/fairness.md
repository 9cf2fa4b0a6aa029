**Superseded in part by [who goes first](who-goes-first.md).** The drives now decide, and only the weights, the slices and the limits are left of this design.

# A quiet disk beside a busy one

**The problem.** A disk that does one read at a time should keep its p99 within three times what it is alone, whatever
its neighbour on the gateway does. Giving each connection an equal turn in the worker was not enough: beside 1 MiB reads
its p99 went from 0.4 ms to 15 ms. The waiting is in the links and on the nodes, where the gateway cannot reorder
anything. It can only keep those queues short.

## The first rule
Six nodes in memory on 16 idle cores, fio over NBD. The quiet disk reads 4 KiB at depth 1 (p99 alone: about 0.4 ms); its
neighbour has a depth of 128. Each cell is the quiet disk's p99 in ms, then the neighbour's operations a second; medians of
three runs of 2 s. A 1 MiB request counts as 33 towards the depth.

| Neighbour's depth, slices | 4 KiB reads | 4 KiB writes | 1 MiB reads | 1 MiB writes |
| --- | --- | --- | --- | --- |
| *On the same worker* | | | | |
| 256, none | 2.2; 84,800 | 4.1; 43,900 | 14.7; 1,009 | 7.4; 345 |
| 32, none | 1.6; 65,000 | 4.1; 38,800 | 2.2; 729 | 6.1; 332 |
| 32, 64 KiB | 1.5; 68,400 | 4.0; 41,500 | 0.8; 435 | 1.6; 216 |
| **16, 64 KiB** | 1.2; 49,300 | 3.7; 32,000 | 0.9; 400 | 1.8; 196 |
| 8, 32 KiB | 1.0; 39,500 | 2.5; 25,200 | 0.7; 373 | 1.4; 175 |
| *On another worker* | | | | |
| 256, none | 0.6; 88,400 | 3.7; 40,900 | 6.7; 985 | 5.2; 379 |
| 32, none | 0.5; 65,100 | 3.7; 40,100 | 2.1; 715 | 4.2; 306 |
| 32, 64 KiB | 0.5; 67,700 | 3.6; 41,400 | 0.5; 424 | 1.5; 223 |
| **16, 64 KiB** | 0.4; 53,500 | 3.3; 32,300 | 0.6; 424 | 1.5; 209 |
| 8, 32 KiB | 0.4; 41,900 | 2.8; 28,100 | 0.5; 353 | 1.1; 170 |

A depth alone does not do it, because one 1 MiB request is already too long to wait behind. Slices do, and cost a reader
more than half its rate. We chose 16 and 64 KiB: QEMU sends no more than 16 over NBD anyway, and going lower costs much for
little. Since the cost is real, a disk pays it only while a quiet one is in use.

Beside 4 KiB writes, p99 stayed near 3.5 ms whether 16 or 256 were in flight, and from another worker too. We suspected that a
node pauses for 3 ms in a checkpoint. That was wrong: see below.

Our first test called a disk busy if its mean depth over 50 ms was 16 or more. On paper, that catches the most popular disk of
a skewed load after any hiccup, and once held back it may never work off its queue. Then a disk had to stay saturated for half a
second. With 64 skewed disks at 15,000 and 30,000 operations a second, no request was held back, in any of three runs.

## One scheduler, in the core
That left a throttle, the rule for busy disks, and a special case for huge reads, all in the daemon, where the simulator could
not reach. And slices were sent one after another from outside the core, so a later write could pass the rest of an earlier one.
Now one [scheduler](../core/scheduler/src/lib.rs) stands between cutting a request into pieces and starting them. A slice
is merely a smaller piece, and a disk's pieces start in order. The daemon keeps only its bounds on memory, and takes nothing
more from a socket while that disk has a piece waiting, so a disk over its limit still holds one request at most.

Work is weighed from the peak rates above: a small read is 1, a small write 2, and a megabyte 86 or 172.

## Who is busy, three more times
**Savings that grow with time** came first: going beyond the window spent them, and a quiet disk was one that had not been
beyond it lately. That was worse than the old rule where it mattered. We ran the test with hostile clients on two cores
beside four spinning processes, on a machine that was overloaded anyway. The healthy disk's longest stall, three runs each:

| The old rule | Savings by time | Habits |
| --- | --- | --- |
| 460, 450, 730 ms | 793, 937, 1,234 ms | 187, 199, 215 ms |

Twelve hostile disks each had savings enough for their 32 MiB. And once the healthy disk was slowed, its requests piled up, so
it stopped counting as quiet just when it needed to. On paper there was a second fault: the most popular disk of a reboot
wave averages more than the window, so it would have run out of savings and been held below its demand for good.

**Habits** judge by a disk's past. It saves the work that it does while it keeps up, and spends it while it does not, so a
popular disk has seconds in hand and a newcomer that only floods has little. A quiet disk stays quiet until it has had real
work done at depth. A request larger than the whole spare forfeits both, which is what became of the case for huge reads.

**A writer of megabytes still slipped through**, in about one run of three, and the quiet p99 was 8 to 17 times its own. A
megabyte takes several turns to come through its socket, and we believe that the scheduler took those gaps for rest. Now the
daemon says when a large request begins to arrive, and a busy disk needs half of a period free, not an eighth, to count as
keeping up.

## The 3 ms were the kernel's
Nothing in a checkpoint takes 3 ms: it goes in slices of 256 KiB, and making those 32 KiB changed nothing (1.2 to 1.5 ms
against 1.4 to 1.5). But 3 ms is the kernel's time slice. A node that has sent a reply usually sleeps, so the kernel may wake
the gateway on the node's own processor. During a checkpoint the node does not sleep, and the gateway would wait behind it.
We did not trace that, but the cure fits it. On an idle machine, with a window of 12, times the quiet disk's p99 alone:

| Between slices, the node | Beside 4 KiB writes | Beside 1 MiB writes |
| --- | --- | --- |
| goes straight on | 5.9, 3.9, 4.5 | 10.5, 8.1, 10.3 |
| sleeps until something arrives, or 1 ms | 3.6, 4.7, 4.0 | 12.4, 9.3, 11.1 |
| **yields the processor** | 3.7, 3.4, 4.0 | 2.9, 8.0, 2.8 |

The second column is muddied by the writer that slipped through. The rest of the way to 3 came from a window of 8 and slices
of 32 KiB, which the busy disk pays for. [The figures](../docs/limits.md#without-limits) are with the limits.

## What it costs the main job
Nothing that we could measure in its tail. On an idle machine, 64 skewed disks on 30 nodes at 28,000 operations a second, before the
scheduler and with habits and the yield (the window was still 12), three runs each:

| p99.9, ms | Before | After |
| --- | --- | --- |
| calm | 13.6, 19.8, 5.4 | 5.1, 5.9, 5.7 |
| a zone killed | 5.4, 5.7, 5.4 | 5.3, 5.6, 6.2 |

The two bad calm runs may be the old rule holding back the most popular disk; we did not check.

With four disks all at depth 32, against the build from before, on a noisy machine and with other changes in between: writes and
1 MiB streams were level, a mix was between 9% slower and 22% faster in five pairs of runs, and reads were between 12% slower and 7%
faster in seven, with a median of 7% slower. An earlier build with the same scheduler read 5% slower to 1% faster.

## What no scheduler can do
The test in which a zone limps had also failed on an overloaded machine. On two cores it passed seven times of seven beside 8
spinning processes, and failed every time beside 24, before and after, with stalls of 12 to 43 s. The limp has nothing to do
with it. The kernel shares processors between sessions, and a test's whole cluster is one session, so it got a thirteenth of a
core where its load needs a quarter. The same load with no fault at all stalled for 7.7 s. With each process in a session of its
own, beside the same 24 and with the zone limping, the longest stall was 38 ms. The test with hostile clients fails the same way
when it is starved that far. Neither test was changed.

## Limits
Limits are a token bucket in the scheduler. A request may overdraw it, or one larger than the burst would never start.

## Measured on an idle machine, and a window that widens
The figures so far came from a busy machine, where the quiet disk was slow even alone. On an idle one its p99 alone is 0.3 ms,
and the rule above gave 2.6 to 3.6 times that on the same worker: it missed the goal. On another worker it was needlessly strict:
beside small reads the quiet disk felt almost nothing (1.0 to 1.4), and the neighbour lost two thirds of its rate. And a fixed
window is worse the longer the way is. At 2 ms, eight reads in flight are 4,000 a second, with every node idle.

We thought of steering by the quiet disk's latency. But a quiet disk gives a few samples a second, and beside a neighbour that
never rests nobody knows what it would be alone. The busy disk gives thousands, and waits in the same queues. So its
window widens until its own work takes some percentage of what it takes at the narrowest.
Delay-based congestion control has a known trap: each newcomer takes the others' queues for the length of the way. So all
disks of a gateway narrow together, by the clock. In the scheduler's test, with a way of 2 ms, one busy disk or eight now fill over
90% of the server, and the quiet disk waits under 3.5 ms. It has not been measured over a real network.

The percentage, on 16 idle cores, three runs of 1 s. Times p99 alone, and what the neighbour keeps:

| | Same worker, all four neighbours | Another worker, 4 KiB reads | Another worker, 1 MiB reads |
| --- | --- | --- | --- |
| a fixed window | 2.6–3.6 | 1.0–1.4; 32–36% | 1.7–1.9; 29–32% |
| 120% here, 150% elsewhere | 2.3–4.6 | 1.1–1.4; 47–67% | 2.5–3.5; 52–109% |
| 150% and 200% | 3.3–5.1 | 1.1–1.4; 62–93% | 4.4–4.6; 88–113% |

So only small requests on another worker can afford much: they wait mostly for their own thread. They get 200%, and all else 115%.
That test then stuck at a window of 13, which showed a fault that the table still has: the period in which a window narrows
counts work whose waiting was done earlier, and looks too quick. It is now left out.

On the same worker a window of 4 did no better than 8 (0.48 ms against 0.45). What counts there is the length of a turn, which
goes in one write to each node. So while a disk gives way, answers are sent before the turn's new requests, and its socket
gets one slice a turn. Before and after, in turn, on another machine of the same kind:

| The neighbour | Same worker: p99 beside it, ms | Another worker: times p99 alone | and the neighbour keeps |
| --- | --- | --- | --- |
| reads 4 KiB | 0.82–1.09 → 0.77–0.90 | 0.9–1.2 → 1.2–1.3 | 29–34% → 68–89% |
| reads 1 MiB | 0.91–0.96 → 0.82–0.93 | 1.6–1.9 → 1.7–2.5 | 37–44% → 37–53% |
| writes 4 KiB | 0.99–1.40 → 0.96–1.12 | 1.4–1.7 → 2.2–2.4 | 25–35% → 71–86% |
| writes 1 MiB | 0.98–1.45 → 1.17–1.32 | 2.3–2.8 → 2.2–3.0 | 64–81% → 67–78% |

The gain in the last column is clear for small requests. The rest is within the noise, and **beside writes on the same worker the goal
is still missed**, at up to 4.6 times. We suspect the nodes' checkpoints, which in memory are written on the data thread; slices of
32 KiB there did not clearly help. Moving a busy disk to a worker of its own would meet the goal, and was not built.

In a small reboot wave (64 skewed disks on 9 nodes, half of peak, a zone killed), no request gave way in two runs before or in two after.

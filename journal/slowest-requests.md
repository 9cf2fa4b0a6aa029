# What makes the slowest requests

The goal: through any fault in a reboot wave, at half of the peak load, no stall over 100 ms and a p99.9 within twice the
calm one. The first run at full size (30 nodes, 32 cores, nothing else on the machine) had no error and no wrong byte,
copied 1.01 to 1.04 bytes for each one missed, and failed all the rest: stalls of 110 to 440 ms, *in the calm scenario
too*, and up to 106 s until three copies. Two further runs did not finish within their 330 s. There were four causes,
and two were in the benchmark.

## The peak was of another load

Each generator thread ran its own closed loop. Threads with quiet disks ran ahead of the one with the busiest, so the
peak was that of a flatter load, and "half of it" was more than half for the busiest disk. The threads now move in step.
We found this by reading, and did not measure it apart from the next one.

## The generator's priority made the tail

With 10 nodes on 8 cores, the calm p99.9 was 2.7 ms at a quarter of the peak and 50 to 77 ms at half, with half of the
cores idle. At 23,000 operations a second, one run of each:

| Guess | Change | calm p99.9, ms |
| --- | --- | --- |
| | none | 73 |
| the gateway's fairness holds the busiest disk back | fairness off (and from here on) | 60 |
| closed TCP windows; the kernel counted 5,400 | 4 MiB receive buffers | 50 |
| BBR paces loopback | CUBIC | 81 |
| one generator thread is too few | two; four | 16 (43 with CUBIC); 13 |
| real-time priority | normal priority, one thread | 4.5 |

We had given the generator real-time priority [so that it would not make the tail](measuring.md). Its thread was busy 70%
of the time, and the likely mechanism is that a gateway thread that it woke was queued on its core and could not preempt
it. The clue was that more generator threads helped although the generator's own lateness was small. A measure of
lateness shows what the machine does to the generator, and not what the generator does to the machine.

After that, no zone scenario needed any change to hedging, to epochs or to the goodbye: 8 to 42 ms at worst in 25 runs.

## Health never came to rest under load

A gateway counted a write as owed to its third holder once it was overdue by the hedging delay, about a millisecond.
Among 32 workers under load one always was, so `paddock wait` returned only by luck. A write now counts after 250 ms,
when its holder counts as silent. Dropped writes count at once, as before.

## A fixed pace for moves was too fast, or too slow

Moves ran at 96 MiB/s on each receiver while guests were about. When a node was lost all the others received at once,
the cores ran out, and the busiest disk fell behind its schedule.

| Pace | lost node: stall, ms | times calm p99.9 | three copies, s | six join: stall, ms | times calm p99.9 |
| --- | --- | --- | --- | --- | --- |
| 96 MiB/s (two runs) | 98, 140 | 27, 34 | 4.9 | 51, 68 | 11, 12 |
| 32 MiB/s (one run) | 15 | 1.9 | 9.3 | 50 | 7.5 |
| slow down at answers over 2 ms (one run) | 29 | 1.8 | 12 | 27 | 3.8 |
| **over 3 ms** (six runs; four joins) | 13-29 | 1.3-2.2 | 8.8-16 | 28-39 | 3.6-7.6 |
| over 5 ms (one run) | 15 | 1.4 | 9.3 | 40 | 2.9 |

A lower fixed rate did as well for a lost node, but it would triple the time to fill a 10 TB newcomer on hardware that
has room to spare. A move's queries wait in the same queues as guests' requests, so it now takes a slow answer as the
sign to slow down, between 12 and 96 MiB/s. The threshold hardly matters within this range. Catching up keeps its fixed
pace: it is short, and ends the time with two copies.

On 8 cores a join still costs more than three times the calm p99.9. The median rises too, from 0.35 to 0.55 ms, whatever the pace:
the same cores then carry 16 nodes, and every write to a moving slot has four holders.

## At full size again

Three runs on 30 nodes: stalls of 10 to 43 ms in every zone scenario, and a p99.9 of at most 1.3 times the calm one. With
20 nodes joining it was 35 ms and 2.6 times, in one run. The load in these runs was lower than in the first, 25,000 to
29,000 operations a second against 38,000 to 47,000, because it is half of a peak that is now measured differently.
[All runs](../docs/reboot-wave.md).

## Catching up on a real disk, and on few cores

The 4-minute absences, run at last, showed nothing new: 21 ms at worst. But with ten nodes on one real disk the stall was
59, 105 and 64 ms after a stop, a kill and a pause, against 24 ms calm, always in the first second after the return.
Six nodes on one core showed the same. So we blamed the fixed pace of 96 MiB/s, and tried a quarter of it.

**The pace was not being kept.** At 24 MiB/s two nodes should need 2.9 s for 139 MiB. They took 1.7 s, and the stalls stayed.
That one figure led to two ways around the pace.

- **Hedges.** A read that is a millisecond late asks the third holder. If that one is catching up, it must merge the whole
  object first, at once (R9). So a slow moment started unpaced copying, which made the next moment slower. The gateway now
  waits 10 ms more before it asks such a node, as long as the two others may still answer. Pacing those merges on the node was
  rejected: only the gateway knows whether a read can do without it.
- **No guests yet.** A node that has just returned has seen no guest, and so set off at the idle pace of 1 GiB/s. It now
  assumes guests for its first second.

With both closed, 96 MiB/s could still be too much: on two contended cores, under a profiler, a disk fell 503 ms behind. So
catching up now finds its pace as moves do, between 24 and 192 MiB/s. It also listens to its own store, whose commits are what a
busy disk slows first. "Slow" now means 3 ms more than that source's quickest answer, or a distant zone would always get the
lowest pace.

Before and after, alternately, three runs of a kill and a pause each. Six clusters shared the machine, so all figures are high.

| | longest stall, ms: before | after | three copies, s: before | after |
| --- | --- | --- | --- | --- |
| 10 nodes on one disk | 52, 42, 184, 58, 37, 133 | 36, 23, 24, 19, 37, 1,099 | 1.6-2.3 | 4.1-4.5 |
| 6 nodes on two cores | 59, 33, 31, 82, 36, 40 | 21, 17, 25, 26, 28, 32 | 1.8-5.7 | 1.4-2.7 |
| 6 nodes on one core | 53, 27, 99, 36, 44, 75 | 33, 35, 37, 73, 39, 194 | 1.7-5.8 | 2.0-2.9 |

On a busy disk the price is twice the time with two copies. The 1,099 and the 194 are from one run, in which the host withheld
eight times its usual share of CPU and the clusters beside them fell seconds behind; we did not isolate them further.
On one core there is no clear gain.

A wrong step: moves listened to the store too, at first. A join on overloaded cores then fell 1.0 to 4.3 s behind, against
0.2 to 1.6 s before, probably because a store in memory is always prompt and outvoted the sources. Moves listen to their
sources alone again; we did not repeat that run.

## Six seconds after a pause

A gateway holds back its hints while it avoids a late node, because a limping one would copy the same hot blocks again and
again. After a pause it avoids the node for the full 5 s, and a few writes are always refused during the return. Those few
kept the cluster at two copies. Hints now wait one second at most after each late answer. The first version of that restarted
the second at *every* late answer, however slight, and so changed nothing under load: 4.5 s after limping, then 1.2 s.

Another 0.8 s was only news in transit: a node was `Up`, but its last heartbeat still said that it was behind, and the leader
passed heartbeats on once a beat. Both now happen at once.

## What did not help the calm tail

In memory the calm p99.9 is the time of the largest writes: 1 MiB is one operation in 200, and costs one gateway worker 2.4 ms
and each node about as much, mostly in copying and encryption. Small requests behind it wait as long. One run each, six nodes
on four cores at 2,000 operations a second, where two runs with no change gave a p99.9 of 7.0 and 5.2 ms:

| Change | p99.9, ms |
| --- | --- |
| CUBIC for BBR | 6.0 |
| 2 MiB socket buffers | 7.9 |
| a time slice of 0.1 ms for the nodes' threads; for the gateway's | 6.5; 6.0 |
| malloc keeps its pages | 5.6 |
| pieces of 256 KiB | 5.8; a 1 MiB read took 2.0 ms for 2.7, but three more runs showed no gain in the tail |

None is outside that range for the better, and none was adopted for the wave's sake. Opening fewer moves at once
did not help a join either.

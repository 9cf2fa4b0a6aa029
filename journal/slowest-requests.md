**Superseded in part by [pacing recovery](pacing.md).** Moves no longer have a fixed highest rate.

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
sign to slow down, between 12 and 96 MiB/s. The threshold hardly matters within this range. Catching up kept its fixed
pace, [for a while](catching-up.md).

On 8 cores a join still costs more than three times the calm p99.9. The median rises too, from 0.35 to 0.55 ms, whatever the pace:
the same cores then carry 16 nodes, and every write to a moving slot has four holders.

## At full size again

Three runs on 30 nodes: stalls of 10 to 43 ms in every zone scenario, and a p99.9 of at most 1.3 times the calm one. With
20 nodes joining it was 35 ms and 2.6 times, in one run. The load in these runs was lower than in the first, 25,000 to
29,000 operations a second against 38,000 to 47,000, because it is half of a peak that is now measured differently.
[All runs](earlier-runs-of-the-wave.md).

Catching up was still too hard on a real disk, and slow after a pause: see [its own entry](catching-up.md).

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

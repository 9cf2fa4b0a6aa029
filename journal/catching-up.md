**Superseded in part by [pacing recovery](pacing.md).** Catch-ups no longer have a fixed highest rate.

# The pace of catching up

A returning node should get its copies back soon, and no guest should notice. The second comes first.

## On a real disk, and on few cores

The 4-minute absences, run at last, showed nothing new in memory: 21 ms at worst. But with ten nodes on one real disk the stall was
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

# A quiet disk beside a busy one

**The problem.** A disk that does one read at a time should keep its p99 within three times what it is alone, whatever
its neighbour on the gateway does. Giving each connection an equal turn in the worker was not enough: beside 1 MiB reads
its p99 went from 0.4 ms to 15 ms. The waiting is in the links and on the nodes, where the gateway cannot reorder
anything. It can only keep those queues short.

## What we tried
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

## Not solved: a neighbour that writes
Beside 4 KiB writes, p99 stays near 3.5 ms whether 16 or 256 are in flight, and from another worker too. So it is not a queue
that the gateway builds. We suspect that a node stops answering for about 3 ms while it works through a checkpoint; that is
not confirmed. The aim is missed there by a factor of almost three, and narrowly beside 1 MiB writes.

## Who is busy
The first rule called a disk busy if its mean depth over 50 ms was 16 or more. On paper, that catches the most popular disk of
a skewed load after any hiccup, and once held back it may never work off its queue. Now a disk must stay saturated for half a
second. With 64 skewed disks at 15,000 and 30,000 operations a second, no request was held back, in any of three runs.

Our comparison of the two rules on that load was spoiled, by us: the new rule's runs shared the machine with the fairness
benchmark, and the old rule's did not. At 15,000 a second p99.9 was 12 to 17 ms against the old rule's 12 to 20. At 30,000 it
was 71, 336 and 614 ms against 28, 84 and 41. The new rule never acted, so it added nothing to that; but we cannot tell whether
the other benchmark did, or whether the old rule's slices were helping. That is worth measuring again.

## Limits
Limits are a token bucket in the same place as the memory bounds, so a request over its limit waits in its socket and takes no
memory. A request may overdraw the bucket, or one larger than the burst would never start.

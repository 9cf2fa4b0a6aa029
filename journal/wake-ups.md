**Superseded in part by [a gateway's threads](gateway-threads.md#polling).** The rule for when a thread polls has changed.

# Wake-ups: polling, lingering, and whom a read asks

A lone read took 285 µs, of which the work is a small part. The rest is four wake-ups in a row: the gateway, a node, the
gateway again, the guest. At peak the profile is flat, and its largest items are again waking others and being woken. So we
looked for ways to wake less often.

Unless said, figures are from a 32-core AMD EPYC machine that ran nothing else: 6 nodes on tmpfs, 8 disks of 256 MiB, fio over
NBD, one build with switches, three runs of 1.2 s, all shown. CPU is the gateway's and the nodes' together.

## Polling: kept

A worker that polls saves two of the four wake-ups. But polling whenever an answer is due would add to the cost of
every request at moderate load, which is where a real cluster lives. So a worker polls only for a guest that gains
*throughput* by it: one that sends each request as soon as the last was answered. It tells that from a streak of waits under
250 µs with at most one request in flight. Requests at random make no streak, and neither do slow nodes or disks.

| p50 / p99, µs; then CPU µs | sleeping | polling, and yielding the core at each look | polling, not yielding |
| --- | --- | --- | --- |
| lone read | 281/518, 255/453, 264/461; 270-311 | 214/379, 187/346, 194/350; 320-362 | 196/498, 181/473, 175/444; 294-331 |
| lone write | 346/635, 276/545, 297/514; 431-523 | 249/502, 214/408, 220/399; 484-533 | 228/444, 204/387, 232/432; 454-514 |
| skewed, at random, 8 disks | 408/1,044, 375/971, 379/1,073; 346-373 | 346/1,090, 350/995, 367/979; 376-398 | |

Polling costs at most a fifth more for each operation, since sleeping and waking were dear too. The last row was meant to
show no polling at all, but cost 6 to 9% more. We believe that requests which queue up behind a depth of 1 do make a streak.
On two cores, in one run, a lone read went from 220/379 to 134/249.

Nodes do not poll. Each sees only a third of a guest's reads, so six cores would spin to save one wake-up.

Yielding stays, for its lower p99 and because it lets others have the core. A poll that loses its core for 2 ms ends all
polling for half a second.

## Lingering: removed

With deep queues, a worker could sleep where nobody can wake it, for a quarter of a request's usual time and at most 600 µs,
and then find a fuller batch. Network cards do that. Commit `08be833` adds it, and `b500f7b` removes it.

| thousand a second; CPU µs | at once | lingering |
| --- | --- | --- |
| 4 KiB writes | 149, 157, 156; 94, 89, 91 | 151, 158, 155; 90, 87, 89 |
| 4 KiB reads | 332, 377, 370; 42, 41, 40 | 368, 394, 376; 43, 36, 40 |
| skewed and mixed | 129, 142, 149; 118, 111, 109 | 132, 136, 133; 113, 109, 112 |

We had hoped for a third less CPU. But a worker at peak is mostly busy, so its turns are already about as far apart as the
pause would put them. A closed loop with 32 requests in flight cannot make batches much larger than that without losing its
rate. The same pause in the nodes' loop, of 200 to 400 µs, showed no clear gain in single runs either.

Our first series seemed to show 20% more writes. The host had grown calmer while it ran, and the variants came in order.

## Small reads go where others are going: kept

A read asked the two holders with the least outstanding, which spreads a turn's reads over every node, and wakes them all.
Now a read of up to 16 KiB prefers holders that this turn writes to anyway. The first read of each turn still chooses by
load, and a late holder is still avoided first of all.

Reads at peak cost 49, 43 and 43 µs before, and 42, 41 and 40 after, at 319-363 and 332-377 thousand a second. One disk
alone gained nothing. It will gain less where a disk's slots share fewer nodes than in a cluster of six.

## The reboot wave

`bench wave --quick --scenarios kill,pause --away 2s --rate 15000`, with none of the three changes and with all of them:

| | before | after |
| --- | --- | --- |
| longest stall, ms | 17.5, 12.2, 13.3 | 10.0, 22.7, 13.8 |
| p99.9, ms | 5.4, 6.2, 8.8 | 5.6, 5.1, 5.3 |

## Not built

- **Packing disks onto fewer workers** until one is saturated. It is the largest lever that is left: in one run, four workers
  took 25 µs of the gateway for a write, and eight 38. But a disk cannot change workers, since each draws its own stamps, and
  a fixed packing would put disks behind a neighbour's 1 MiB write, which is what [makes the tail](slowest-requests.md).
- **Holding a write's third copy for the next batch.** At peak every link is written in every turn anyway. At moderate
  load the next batch is milliseconds away, and the third copy is what hides a holder that has just died.

# A window for the links

## The problem

The average VM makes six requests a second, and [only a disk with ten](who-goes-first.md) counts as quiet. Beside two streams on a link of 1 Gbit/s, its write and read took 609 ms on real processes, against 2 ms alone.
On slower links even a quiet disk waited for tens of seconds. The shared window is 6 MiB of writes whatever the link, and each is sent three times.

## The designs

Only the last was built.

| Design | Why not, or why |
| --- | --- |
| Call a disk quiet from four requests a second. | A host has hundreds of those, so every stream would always be throttled, to between a third and a half of its rate. It also does nothing for slow links. |
| A smaller shared window. | No one size suits 10 Mbit/s and 25 Gbit/s. |
| The throttle's `AdaptiveWindow`, always on, with more slack. | It grows by an eighth in a round trip, so each hiccup would hold back the next bursts. It also takes its first answer for the fastest, and on a slow link that is seconds. |
| **A window that each answer moves towards the width at which it would have been on time** | A full link gains nothing from a longer queue, so nobody has to be classified. |

- Only answers that a guest has waited for count, without their time at the drive. So a replica that limps slows nobody.
- A piece that is more than its disk's share is cut as it starts, down to 16 KiB. Cutting on arrival would come too late for the 16 MiB that a stream sends before the first answer.
- If answers stay late with a narrow window, the delay is somebody else's, and is allowed for. That is forgotten again while the window is full.

## What we got wrong

Each row is the median wait of the light guest in `neighbours.rs`, beside writes, in the simulator's time.

| Try | What happened |
| --- | --- |
| Late means later than each node's fastest answer. | Four workers on 1 Gbit/s: 138 ms, and two of them got 2 MiB of 79. Each took the others' queue for the way. Without that memory: 18 to 40 ms. |
| The window alone | On 10 Mbit/s the guest still waited for the whole 100 s of the run. One piece takes longer there than a replica may be silent. So each piece seemed to have stalled on a fault, and left the window for the next. |
| Pieces leave the window only after some quick answer. | Writes were cured, and reads not. A read's small companion came back quickly, just ahead of the data. Only data, or a later request, now shows that the links are clear. |
| A slack of 25 ms | 43 ms, and reads filled only 71% of 1 Gbit/s: they were overdue, and asked of a second replica. With 10 ms: 18 ms, and 98%. |
| Each answer that is quicker than the foreign delay lowers it. | Its story passed, and its mutant survived: the simulator ignores an added delay on a limited link. With a real delay of up to 150 ms, a stream fell from 75 MiB/s to 3. |
| Each late answer to a narrow window raises it. | The stream swung between 6 and 84 MiB/s, and four workers on 1 Gbit/s outbid each other up to 86 ms. |
| Twelve late answers to a window of 6 set it. | The stream kept its rate. But on 50 Mbit/s each of four workers took the others' queues for foreign: 194 to 267 ms, whether it was forgotten faster or learned more slowly. |
| The same, with a window of 4 | 150 ms. But on paper, a constant delay of 10 to 20 ms would hold the window just above that for ever. So late answers now count up to a width of 48, at a sixteenth: 93 ms. |

## Where it stands

Two streams have 16 requests of 1 MiB each outstanding. Each cell has the light guest's median and longest wait in ms, and how much of the link the streams' data fills.
*Without* is the same code with a slack of 100 s, so it already has the rule for stalls.

| Mbit/s | Writes, without | Writes | Reads, without | Reads |
| --- | --- | --- | --- | --- |
| 1,000 | 201; 202; 100% | 18; 28; 99% | 264; 286; 45% | 10; 14; 98% |
| 50 | 4,028; 6,385; 100% | 17; 66; 100% | over 6,500; 37% | 14; 26; 100% |
| 10 | 20,187; 29,247; 97% | 69; 290; 97% | over 33,000; 19% | 83; 344; 47% |

A lone stream fills 97 to 100% of each link. When a fast link falls to 50 Mbit/s, what was already sent takes some seconds to drain.

The runs on real processes are from before the last four tries. With 1 Gbit/s and two streams of 39 MiB/s together, the write and read now take 36 ms.

Where the processor is the limit, a cost could not be told from the noise. These are three runs of 2 s each, in MiB/s, with a build for tests on four cores of an overloaded machine.
An earlier comparison with the previous program had shown up to half less in single runs, so this should be measured again on a quiet machine.

| Slack | One stream of writes | One of reads | 128 small writes | Four streams of writes |
| --- | --- | --- | --- | --- |
| **10 ms** | 303 to 436 | 705 to 1,160 | 102 to 170 | 366 to 474 |
| 30 ms | 340 to 365 | 747 to 1,128 | 78 to 125 | 312 to 440 |
| 100 s | 341 to 406 | 568 to 784 | 70 to 119 | 231 to 451 |

## What remains

- Reads on a slow link are still asked twice, since the hedge delay is at most 40 ms.
- A stream that meets a new foreign delay of over 10 ms is slow until the window has learned it, which took two seconds in the story.
- The window does not see a queue in a drive. Streams give way there only to quiet disks.
- [A steady stream beside a quiet disk](bugs/backlog-never-drains.md#what-remains) is throttled as before. This window cannot replace that throttle, whose aim is a hundred times shorter.

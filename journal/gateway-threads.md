# A gateway's threads: packing, carriers and polling

## The problem

Each worker had a thread and its own links, and disks went to the workers in turn. That was wrong at both ends.

- At a typical host's load every thread fell asleep between requests. One worker took 185 µs of CPU for a write, and four took 263.
- One disk could use one core. Its 1 MiB writes stopped at 400 a second with that core full: half of it in TCP, and a third in encrypting and copying.

Unless said, figures are medians of three to nine runs of 0.3 to 0.8 s through vhost-user-blk. Several gateways took turns on the same six nodes, with loop devices in memory,
on eight cores of a busy machine. **One build differed from itself by up to a tenth,** and by a third on 16 cores. CPU counts the gateway, the nodes and the generator.

## Options

| Option | Verdict |
| --- | --- |
| Give new disks to the first worker until it is full | Not built. A disk's load is unknown when it opens, and it can never change workers. Eight disks on one worker read 69,000 a second, against 91,000 on four, and streamed half as fast. |
| Move a disk between workers | Not built. Its stamps, locks, attachment and hints would all have to move. |
| Lend a link's sending half to another thread | Not built. rustls cannot split a session, and reads would gain nothing. |
| **Move whole workers between threads, and let the threads own the links** | Chosen. A worker keeps its disks and its stamps. |

A reply may come to a thread that its worker has left, so it is passed on. That one mechanism also gives *carriers*: a thread without workers sends another's requests on its own links.
Requests on two links can overtake each other. The simulator has always reordered messages, so no rule had to change.

## What each part gains

| Packing alone: a second; CPU µs | a thread for each worker | packed |
| --- | --- | --- |
| 4 KiB writes at peak | 33,600; 156 | 36,800; 134 |
| 4 KiB reads at peak | 80,900; 60 | 77,800; 56 |
| skewed and mixed | 25,900; 184 | 25,800; 167 |
| 2,400 writes a second: p50 µs; the gateway's CPU; all CPU | 673; 276; 1,120 | 713; 220; 1,046 |
| 2,400 reads a second, likewise | 504; 247; 707 | 443; 175; 587 |

A quiet host now has one link to each drive instead of eight. The price is a handshake for each drive when a further thread first needs it, which is under load.

| One disk, on 16 cores: a second; the gateway's CPU µs | no carriers | carriers |
| --- | --- | --- |
| 1 MiB writes | 348; 2,750 | 679; 3,278 |
| 4 KiB writes | 33,300; 25 | 28,000; 33 |
| 4 KiB reads | 53,000; 17 | 40,700; 25 |

So only large requests got carriers, [until the core became cheaper](gateway-path.md#one-disk-on-many-cores). Their threads are then half idle: a stream of 8 MiB lies in two objects, and a drive's thread took 1.8 ms for each MiB.

## Wrong guesses

- **One busy period of 20 ms was enough to take a further thread.** Bursts then left the threads half idle, and never idle enough to be joined. On 16 cores a write cost 195 µs, against 156 on one thread at the same rate. The load is now averaged.
- **Every thread may fill to nine tenths.** That suits deep queues. Under the wave's open load, workers changed threads ten times a second, and p99.9 rose by a fifth. A thread with any shallow queue now hands workers on at 65%.
- **CPU time is the measure of load.** On a crowded host it takes fewer threads than the length of the turns does, which saved writes up to a seventh of their CPU. But with 600 nodes on one machine, a starved thread looked idle and kept every worker.
- **Drives can be dealt to carriers by their ids.** Those are hashes, so with six drives one carrier could get most.
- **Nothing in a worker belongs to its thread.** The list of guests' mappings did, so a truncated memory ended the gateway. We found that by running the cluster tests with a threshold of 2%, which keeps workers moving.

Three trials showed no gain above the noise: taking 8 or 16 requests from a ring in a turn instead of 64, answering guests before sending to the nodes, and taking a thread only when turns are long against the latency.

In three runs of `paddock-bench wave --quick --scenarios kill --gateways 1 --rate 6000`, p99.9 during the fault was 22, 8.7 and 7.3 ms with packing, and 12, 6.9 and 3.6 with every worker spread out.
The generator's own lag differed as much, so this neither shows a cost nor rules one out. Load was then still measured by CPU time.

## Polling

[The earlier rule](wake-ups.md) polled only while all waits were under 250 µs. A write to a device often takes longer, so a lone write was fast or slow by chance. And with several disks on a thread, no streak would form.
Now each disk keeps its own streak, and the thread polls for up to twice that disk's usual latency.

| Lone 4 KiB write: p50 µs; the gateway's sleeps for each | earlier rule | by cause |
| --- | --- | --- |
| while the machine was slow | 614; 2.4 | 419 to 583; 0.2 to 0.7 |
| while it was quick | 377; 0.8 | 391; 0.1 |

Lone reads were polled for already. Two further causes lost. The commit "Try workers that share threads, with switches for each rule" has both.

| 2,400 a second: p50 µs; CPU µs | neither | 40 µs after a reply, for the next | for every reply |
| --- | --- | --- | --- |
| writes | 713; 1,046 | 721; 1,105 | 600; 1,207 |
| reads | 443; 587 | 451; 636 | 390; 659 |

## What is left

At peak the gateway takes about 26 µs for a write and 18 for a read, where TCP, the cipher, the checksum and the copies need about 7 and 4. The profile is flat: the kernel has 26 to 31%, copies 6 to 12%,
and the cipher, the allocator, trees and the guest's memory 4 to 8% each. The nodes take four times as much for a write, and twice as much for a read.

| Tried | Result |
| --- | --- |
| aws-lc's AES-GCM | With AVX-512 it seals a MiB in 56 µs, and ring with its copies in 135. But on another, idle EPYC machine one disk's 1 MiB writes fell from 795-990 a second to 728-818, with 14% more CPU. We did not find out why. |
| XXH3 with AVX2 | Its share of the profile did not fall, since it waits for memory. |
| Frames that end at a page's end, which a drive writes without a copy | Kept. On that idle machine a MiB cost 6,550-6,600 µs against 6,450-7,680. |
| Reno instead of this machine's BBR, on every link | One disk's 1 MiB writes rose from 680 to 750 a second, for 12% less CPU, and its reads from 1,870 to 2,080. A lone 1 MiB write took 2.6 ms instead of 3.1, and small requests gained 0 to 5%. Not kept: the host's owner chooses that for a real network, which we did not have. |

With everything in, `paddock-bench compare --system vhost` against d397aac3, on eight cores, gave 1.84 times one disk's 1 MiB writes and 1.31 times the small writes for each core,
but **only 0.73 of the small reads for each core, and 0.92 of the skewed load.** On files in memory a read took the gateway 15.0 µs against 10.8, and the nodes 17.3 against 13.2.
Our build was incremental and had no link-time optimisation, which [explains all of that gap](cost-of-an-operation.md#the-regression-was-the-build). On one thread a read cost 35 µs in all instead of 48, at 88,000 a second instead of 128,000. We kept the rate.

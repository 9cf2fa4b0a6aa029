**Superseded in part by [who goes first](who-goes-first.md).** The window below has given way to one that all parts share. The rests remain. [Resyncs on slow drives](resyncs-on-slow-drives.md) has the present pacer.

# Pacing recovery without a ceiling

A fill was held to 96 MiB/s beside guests, and a catch-up to 192, whatever the hardware could do. We tried three pacers, each in a commit of its own.

| Commit | Idea |
| --- | --- |
| "Lift the ceilings of the pacer's rates" | The old rates, which grow until answers are slow. |
| "Pace resyncs by a window of pages alone" | Keep few pages in queues, as TCP Vegas does. |
| "Let slow answers put rests between a resync's pages" | The window, and rests for a host on which even one page at a time is too much. |

`paddock-bench recovery` gave these MiB/s, at rest and under load, with the guests' p99 against calm. Each is one run of a debug build, on three cores of a busy machine.

| | Wiped node | Lost node |
| --- | --- | --- |
| Before | 217, 160 (1.1 times) | 318, 67 (1.3 times) |
| Rates | 232, 136 (2.5) | 496, 103 (1.0) |
| Window | 269, 253 (1.9) | 476, 288 (7.3) |
| Window and rests | 227, 120 (0.9) | 748, 240 (55) |

These runs are too noisy to rank the three. We kept the last because it alone both bounds the queue and can yield below one page at a time.
On 32 quiet cores, with stores in files in memory, it gave 502 and 204 (1.4 times) for a wiped node, and 1,109 and 585 for a lost one, with a p99 of 53 ms (43 times).

## The long turns were the growth of files in memory

We logged each phase of a drive's turn that took over 2 ms of processor time, during `paddock-bench recovery --losses lost-node --rates 417 --data 700M`.
A tmpfs allocates page by page, at 0.5 ms a MiB here, and the drive's own thread did a whole step at once. The pacer only made the steps come more often.
A block device never grows, and a file on a drive grows on another thread.

| A growth is allocated | Longest phase, processor ms | MiB/s | p99, ms | Times calm |
| --- | --- | --- | --- | --- |
| At once, 83 to 104 MiB | 61; 61; 58 | 117; 82; 199 | 55; 103; 32 | 4.3; 5.2; 2.8 |
| 1 MiB a turn, and twelve times what the turn wrote | 6; 9 | 77; 95 | 40; 45 | 4.4; 3.2 |
| The same, with the old pacer | 11; 6 | 44; 49 | 30; 4.2 | 2.7; 2.2 |
| **256 KiB a turn, and what the turn wrote** | 7; 9; 8, and no growth over 2 | 110; 200; 170 | 15; 6.6; 31 | 1.0; 2.9; 3.1 |

Each figure is one run of a debug build on three cores, at a load average of 30 to 130. Only the processor times are firm.
The first slices were too large because we took allocating to be four times as fast as writing.

`paddock-bench wave --quick --scenarios stop --rate 2000` compared the last two rows' catch-ups, five times each. These are the medians and ranges:

| | Longest stall, ms | When calm | p99.9, ms | When calm | Three copies, s |
| --- | --- | --- | --- | --- | --- |
| Old pacer | 32 (19 to 87) | 33 | 17 (15 to 58) | 24 | 2.7 |
| Window and rests | 46 (16 to 56) | 26 | 30 (11 to 43) | 18 | 2.7 |

The new medians are worse, though within the old ranges. So these runs do not show that a catch-up is no worse for guests. The two builds differ in their slices too.

## What is open

- **Neither table has been repeated on a quiet machine,** and nobody has measured block devices on one. On loop devices, on the busy machine, the p99 was 0.8 to 4.1 times calm.
- **Under load, recovery keeps 41 to 53% of its rate,** and the goal is 60%. On the busy machine it fell to its minimum, since the pacer takes every slow answer for its own doing.
- **Scrubs and coalesces have paces of their own.** A source is protected only by the answers that its readers see.

## The time that is left

Status divided what was left by all resync traffic, and counted a slot as left until its handover. With only a trickle of comparisons to go by, it was 60,000 times too long.
It now uses the rate of fills alone, leaves out their first window, and subtracts what open fills have received.

## On block devices and 32 cores

A lost node's 3 GiB, on 5 nodes of 8 drives, with thin link-time optimisation. At rest it was copied at 3,941, 4,281 and 3,887 MiB/s.

| Under load | MiB/s | p99, ms | Times calm |
| --- | --- | --- | --- |
| **as it is,** in three runs | 2,960; 2,727; 2,681 | 4.7; 5.0; 5.1 | 2.8; 2.8; 2.9 |
| an answer is slow after 1.5 ms instead of 3 | 1,770 | 3.6 | 2.4 |
| pages of half the size, and a slack of 0.2 ms instead of 0.5 | 1,572 | 3.6 | 2.1 |

Both trials lost the goal for the rate and still missed that for the p99, so neither was kept.

On eight cores of a busy machine, one wiped drive was filled at 327 to 452 MiB/s under load, with a p99 of 1.2 to 1.7 times calm. The model of a large cluster takes the lowest of those rates.
One of twelve nodes was copied there at 80% of the rate of filling, in one run at rest.

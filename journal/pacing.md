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

## What is open

- **That p99.** We suspect the stores' files, which grow by a tenth at a time. On loop devices, on the busy machine, it was 0.8 to 4.1 times calm. Nobody has measured block devices on a quiet one.
- **Under load, recovery keeps 41 to 53% of its rate,** and the goal is 60%. On the busy machine it fell to its minimum, since the pacer takes every slow answer for its own doing.
- **Scrubs and coalesces have paces of their own.** A source is protected only by the answers that its readers see.

## The time that is left

Status divided what was left by all resync traffic, and counted a slot as left until its handover. With only a trickle of comparisons to go by, it was 60,000 times too long.
It now uses the rate of fills alone, leaves out their first window, and subtracts what open fills have received.

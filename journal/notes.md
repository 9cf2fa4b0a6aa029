**Superseded by [the page store](page-store.md).** Notes belonged to the engine of extents, which is deleted.

# Notes instead of table pages, and a checkpoint that does not hurry

*4 January 2027.*

## The problem

A 4 KiB write cost each copy three pages: the journal's, the block's, and its stamp table's, of which it changed 21 bytes.
On our virtual disk a request of 16 KiB costs no more than one of 4 (43,000 a second against 41,000, on a busy machine), so what
counts is requests, and the cluster made 3.9 for each of a guest's. Three is the least for blocks that are written in place.

Checkpoints also went as fast as they could, with 32 requests in flight. Every commit in that time stood behind them.

## Notes

The catalogue is already a log in two copies that every checkpoint appends to. A write of up to 16 blocks now adds a *note*
for each changed entry, and its table page stays in memory. A *sweep* goes through those pages by address and has them
written: one whenever more than 6,144 wait, and all of them once for each compaction of the catalogue, which must not drop a
note that is still needed. A checkpoint that writes or frees a page says so in the catalogue, and that voids the page's notes.
Recovery applies the notes, and then the journal as before.

No new kind of page was needed, so notes are as safe from rot as the index. The waiting pages are part of the old cache.

| Passed over | Why |
| --- | --- |
| longer rounds | [tried before](log-or-extents.md#making-extents-cheaper): they hold 64 MiB of data to save 21-byte entries, and cost CPU |
| a second log for the notes | two more requests a round, and a second compaction (reasoned) |
| writing the oldest page first | by address, neighbours leave in one request (reasoned) |
| notes in memory without their pages | the sweep would have to read each page again (reasoned) |
| large overwrites to a fresh place | a table has no addresses; and in memory a first write costs 513 µs against an overwrite's 572 |

**The way back.** An older program would take a catalogue with notes for ruined, and start empty. So a store keeps format 1
until its cluster has reached format 3, after which [there is no going back](../docs/runbooks.md#upgrading) anyway. The next
checkpoint then writes both labels first, and the older program refuses the store by name. We tried both with real programs.

## Pace

A checkpoint starts with 4 requests in flight, and goes up to 96 as the next round uses up the room that is open to it. A long
write counts for several, and a punched hole for all. An eighth of the room now opens with the last steps, the syncs and roots,
through which writers used to stand still. A file in memory has no queue, and there it starts with 32.

## Figures

One build with each change behind a switch, on an idle 32-core AMD EPYC machine. Six nodes, eight disks, 4 KiB random writes.
The rows ran in the same order both times, so a drift of the machine would pass for a gain.

| In memory; two medians of three 1 s runs | Thousand a second | CPU each, µs | Skewed, 4 to 256 KiB: thousand; µs |
| --- | --- | --- | --- |
| before | 111, 117 | 112, 108 | 111, 120; 132, 125 |
| notes, and a depth from 4 | 121, 135 | 107, 99 | 118, 132; 125, 114 |
| and single blocks share a 64 KiB buffer | 141, 143 | 95, 92 | 129, 135; 119, 112 |
| **and a depth from 32** | 150, 155 | 93, 90 | 137, 141; 114, 109 |
| rounds of 1 MiB, depth from 4 | 145, 150 | 93, 91 | 138, 141; 111, 109 |

Short rounds gain 3%, but would sync a real disk four times as often, so they stay at 4 MiB. 1 MiB writes moved within their noise.

| On a virtual disk; single runs of 8 to 10 s | Thousand a second | Longest, ms | Device writes and KiB for each |
| --- | --- | --- | --- |
| *An 8-core machine* | | | |
| before | 28.4 | 65 | 3.75; 31 |
| notes | 36.2 | 34 | 3.08; 25 |
| notes, depth 4 to 32 | 38.9 | 36 | 2.81; 24 |
| **notes, depth 4 to 96** | 37.4 | 20 | 3.01; 25 |
| *The 32-core machine, whose disk was less steady* | | | |
| before | 22.6 | 33 | 3.94; 32 |
| notes, depth 4 to 16 | 22.6 | 210 | 2.74; 23 |
| notes, depth 4 to 32 | 31.2, 24.8 | 44, 62 | 2.83, 2.80; 24 |
| **notes, depth 4 to 96** | 25.6 | 83 | 3.01; 25 |

We take fewer than three writes to be mostly what still waited in the backlog when the run ended.
With at most 16 the writers waited for room, and the
p99 went from 14 to 25 ms up to 63. These runs cannot tell 32 from 96; we took the one that keeps further from that edge.

The pace shows in the tail. Here is the store alone, writing blocks for the first time in a thin file on ext4 (`measure
/var/tmp thin`), which makes every sync pay for the file system's own records. Each cell has the two machines' runs of 3 s.

| p99.9, ms | Depth 4 | Depth 32 | Depth 4, a tenth zeroes |
| --- | --- | --- | --- |
| before | 11.5, 12.7 | 32.0, 11.9 | 2.5, 7.0 |
| notes alone (32 cores only) | 10.7 | 11.2 | 24.9 |
| **notes and pace** | 1.4, 2.4 | 2.1, 5.0 | 1.5, 2.9 |
| the same from a depth of 1 (8 cores only) | 20.5 | 4.5 | 1.4 |

It has a price: the median at depth 4 rose from 0.34 ms to 0.42 and 0.58, because now most commits meet a little of a checkpoint.
A calm cluster on filled disks, at 5,000 operations a second, went from a p99.9 of 4.0 ms to 2.8 (one run each).

Afterwards the cluster made [3.15 times Ceph's writes](runs-for-speed.md#the-runs-on-a-real-drive) on a disk, where it had made 2.1.
Ten minutes held 85%, but the longest write took 132 ms, and we wanted 100. That run was the only one, and did not record when
the wait came or what the disk did then. The next should.

## What it does not help

Notes save a page only if that is written to again before it is swept. 6,144 pages cover 3.4 GiB of a node's data. Writes that
are spread evenly over much more still cost a read and a write of a table page each. With 2.5 million objects written at random
a write took 20.9 µs against 18.8, and the store 357 MiB against 335 (one run each, on a busy machine).

A start reads and writes the noted pages. With 2 GiB in memory it took 85 ms against 20, and with 1.5 GiB on the disk 128 ms.

## What we got wrong

- **We nearly left out the shared buffer.** From a profile of the store alone we put it at 1 µs of a guest's write. It gave 7 to 11.
- **The first pace slowed stores in memory.** We took batches of four to be free there. They cost 5 to 9% of the peak, we suppose
  by passing the node's lock about.
- **We suspected the holes that compaction punches** of causing stalls, and planned to reuse those extents. Timed under load,
  they took 1 to 8 ms, so they stay.
- **Our first check of the upgrade could not fail.** fio's `verify=crc32c` accepts an old block as well as a new one. We noticed
  only because we had also asked for data that should be gone.

The seeded crash and rot tests now run a second time with notes, from seed 1,000,000,000. We broke the new code in 18 ways. They
and seven stories caught 17 at once; writing notes into a store of the old format needed a stricter story.

## Not tried

A write with its sync in one request: our disks have a write cache and no FUA, so the kernel would flush all the same. More
than one commit in flight: it would give up the proof that [tells torn from rotten](store.md#torn-or-rotten). Allocating extents
ahead: it would end thin files, and a block device has none of that cost.

# The page store's second tuning

## The problem

After [the first tuning](page-store-speed.md), small writes and reads had 73% and 72% of fio's rate, where the goals are 75 and 80. Writes with the map not cached
had 1.17 to 1.44 times the extent engine's, for a goal of 1.5. An aged store made 52% of a fresh one's small writes, for a goal of 60.

The profiles were flat. A tag took an eighth of a cached write, and waiting for the memory of deltas, leaves and the bitmap about a fifth. The kernel had half of a read.
A write over 12 TiB made four requests, of which two read the same leaf.

## What each change gained

The builds had thin link-time optimisation, and took turns of 62 ms on eight cores of an overloaded machine. Each figure is from 15 turns.
**Builds that should have been equal differed by up to 13%,** so only the counts, the hash and the last row are firm.

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| A delta changes in place, and a search guesses the length of lone blocks | thousand writes a second: fresh; aged | 196; 110 | 212; 122 |
| Four blocks are hashed in turns of 128 bytes | ns for a block, by itself | 491 | 222 |
| | 1 MiB writes; reads a second | 806; 2,238 | 820; 2,198 |
| A search fetches its next rows side by side | thousand writes a second over 12 TiB | 21.7 | 25.2 |
| Short requests borrow their memory from an arena | the same | 25.9 | 27.4 |
| A busy drive registers that arena with its ring | µs of CPU for a read, in two series | 4.6; 4.3 | 4.2; 3.3 |
| | thousand aged writes a second, likewise | 118; 118 | 125; 126 |
| Small reads are checked together | µs of CPU for a read | 3.3 | 3.2 |
| Groups merge without the allocator | thousand writes a second over 12 TiB | 27.1 | 25.4, so no gain was shown |
| **Early flushes** | the same, in two pairs of 60,000 writes | 23.8; 22.9 | 27.4; 29.2 |

In the second series, all changes but the last together left fresh writes as they were: 223,000 a second before, and 220,000 after.
The first trial of registering also registered the file. That was not kept, since a ring closes its files some time after its process has ended, and the device would stay locked.

Other turns for the hashes gave 291 ns for two blocks, and 249, 264 and 358 ns for four in turns of 64, 256 and 512 bytes.

A registered arena keeps 2 MiB in memory, so a drive registers it only once it has 64 requests at a time. Rings count against the limit on locked memory too, so nothing is registered under such a limit. The package lifts it.
An arena of reference-counted chunks would need no unsafe code, but one block that waits for a slow gateway would then hold its whole chunk.

## Early flushes

Over 12 TiB, the deltas' memory has room for one delta for every twenty leaves. So a delta waits for the lap in vain, and its leaf has left the cache by then.

Flushing each delta at once would write a hot leaf for every write. So one flush in eight still belongs to the lap, and as many new deltas wait for it. Those wait eight times as long, and a hot group soon has one that waits.
The leaves that are written should thus stay the same for any skew, and they did. That fails where waiting gathers many deltas for each leaf, since those take memory. So flushes are early only while four in five of the lap's leaves have had just one write.

| Over 12 TiB: device reads; KiB written, for each write | Before | After |
| --- | --- | --- |
| uniform, 4 KiB | 1.95; 12.8 | 1.27; 12.8 |
| skewed, 4 to 256 KiB | 1.66; 22.3 | 1.15; 22.4 |

The skewed load gained 6% in rate. Over 1 and 4 TiB the reads did not change.

## Where it stands

These are three runs of `measure` with the release profile, on eight cores of a busy machine. The extent engine's cold writes were timed right after each run's. A run of `stalls` went on beside the first two, on other cores.

| | First | Second | Third |
| --- | --- | --- | --- |
| 4 KiB writes; reads, % of fio's | 78; 76 | 95; 72 | 76; 96 |
| thousand cold writes a second: over 1 TiB; 12 TiB; the extent engine | 40.7; 44.0; 31.0 | 19.8; 16.8; 18.9 | 32.5; 33.6; 23.1 |
| aged writes, % of fresh | 58 | 64 | 64 |
| seconds to start | 7.6 | 7.6 | 8.3 |

A run with thin link-time optimisation gave 82% and 72% of fio's, 1.39 and 1.20 times the extent engine's cold writes, and 56% when aged. That build took 10.9 s to start on another, idle virtual machine.
Before this tuning, the longest write in ten minutes was 79 ms, and aged 1 MiB reads had 32% of the extent engine's.

Reads now keep the thread only 75 to 80% busy, so the loop device limits them. We guess that it is slower for us than for fio, which never reads the buffers that the device fills.

## Not built

- **Reading across the gap that an overwritten block leaves in a run.** It would save a request for each gap. But a block that was repaired leaves just such a gap, over the bad sector, and every read would meet that again.
- **A faster start.** Decoding rows to check them takes 11% of it, and sorting the bitmap's words into classes 6%.
- **Fewer requests in an aged store.** Its holes are single pages, so each write takes a request where a fresh store takes a tenth of one. Whatever makes both faster lowers their ratio.

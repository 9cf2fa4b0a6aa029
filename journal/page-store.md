# The page store

## The problem

On a whole drive the extent engine gives each object 4 MiB, however little it has. Writing 1 MiB took 3 GiB, and a simulated week of nightly snapshots
took six times the data. It also writes most data twice, and has three routes for data and five mechanisms for space.

The page store writes each block once, to any free page, and keeps a paged map of versions and places. [Its log](page-store-log.md) has an entry of its own.
This one is about the allocator, the index and the engine. Its figures are from before the tuning of [speed](page-store-speed.md) and of [the start](page-store-start.md). The extent engine was deleted when the product switched.

## Why redirect on write

A simulated year at 85% full, with seven nightly snapshots. The first figure is for skewed writes, the second for uniform 4 KiB writes.

| | Space for each byte | Times written | Requests to read 1 MiB |
| --- | --- | --- | --- |
| 4 MiB extents | 6.3; 6.6 | up to 4, reasoned | 15; 87 |
| 64 KiB extents | 1.4; 3.0 | up to 3, reasoned | 15; 87 at best |
| A log with a greedy cleaner | 1 | 3.3; 2.9 | 101; 256 |
| **Any free page** | 1 | 1 | 129; 256 |
| The same, and short runs move back onto the pages that they replaced | 1 | 1.26; 1.99 | 38; 89 |

Small extents read an aged drive faster, but snapshots still fill it. They were the fallback if this engine could not pass the conformance suite and the
simulator, and were not needed. The last row, *homing*, is not built.

## The design

- A **group** has the entries of 64 blocks of one object, as runs. Groups are sorted by slot, object index, part of the object, and then layer.
- A **leaf** is a page of whole groups, in two copies that lie apart. Its checksum is in the index.
- A **delta** has the entries of a group that are newer than its leaf. A **flush** writes leaves anew with their deltas.
- The **index** is in memory: each leaf's first key and places, the deltas, and each object's digest, pages and a bit for each group that exists.
  So a write to a new group reads no leaf, and a read skips the layers that lack its group.
- A **record** is a list of changes that state their results. The **sweep** records images of the index, piece by piece, and the journal begins at the oldest in use.
- A freed page waits until both roots cover its freeing, and until earlier reads have ended.
- One **ledger** decides what fits. A file is allocated before it is used, so no accepted write finds the file system full.

## Where the first design changed

| Question | Built | First design, and why not |
| --- | --- | --- |
| The order of the map | By 64 blocks, then layer | By block, then layer. Clones share their base's slots, so a read through one of 1,000 clones would scan the entries of all. Runs would also cross leaves. The largest group takes 3.9 KiB, so one never spans leaves. |
| Where the journal lies | In ordinary pages | A fixed area cannot grow with a device or a thin file, and is a second ledger. |
| Leaves and images | The flush and the sweep are apart | One sweep did both. But an image has the deltas, so the sweep needs no I/O, and a leaf that cannot be read does not make the journal grow. |
| A small slot | Has no leaf below 2 KiB | Leaves never span slots, so 4,096 slots would take 32 MiB. |
| A bad copy of a leaf | Is flushed to new pages | Writing it in place is a second mechanism, and races with the page's reuse. |
| A lost leaf | Its objects become *doubtful*: their digests are ones that no other copy has, until they are added up again | It said only that they must differ. Adding them up at once needs other leaves, which may be bad too. |
| An unreadable leaf | Its objects are listed, across restarts, and keep their digests. The replica's own fill treats them as different. | Their digests were to differ too, and at first did. Two stories then hung: with two such drives, a fill from the third needs their true digests, since it cannot read their stamps. |
| The pages of a lost leaf | A search begins by itself, once the counts show a leak | A scrub was to find them, and they would be missing until then. |
| The watermark | The engine counts the commits that have an operation | The log's count would advance with background work, and let an old drive catch up with its own watermark. |
| The seal of an idle commit | At once | After 100 ms. See below. |
| Loans | They stay for as long as `Prune` does | They were to go at once. Two stories then showed coalesces that never end in a full cluster, since those still copy their data. |
| Deltas | A sorted map, of about 75 bytes each | Flat arrays of 20 bytes each, which is tuning. |

### Sealing at once

With a delay of 100 ms, three conformance tests failed: one bad page then made an answered commit look torn, and the start dropped it without listing a loss.
The extent engine sends its marker at once, and the store keeps that promise. It costs a lone write one more page: 12.6 KiB instead of 8.5, which misses the target of 9.
`seal_after` turns the delay on. A delay of a few milliseconds would have the gain and a twentieth of the risk, but needs those tests to let time pass. That is a decision for tuning.

## First figures

Counts, on the simulated device, from `tests/engine/costs.rs`. The store has 64 GiB, with 128 MiB of data, so the map is cached and few flushes run.

| | Extent engine | Page store | Target |
| --- | --- | --- | --- |
| KiB of space for a lone block over a snapshot; in an object of its own | 4,096 | 4.04; 4.09 | 4.1 |
| KiB written for a 4 KiB write, one after another | 20 | 12.6, or 8.5 if sealed late | 9 |
| The same, 32 at a time | 8.6 | 4.6 | 5 |
| KiB written for a random 64 KiB write | 131 | 66.3 | 70 |
| Device reads for a cold block under seven snapshots | | 2.15 | 2 |
| Data copied when a snapshot is removed | all | none | none |

A file also has a sixty-fourth for metadata, and up to 256 MiB for overwrites, whatever it holds.

**Memory and start** were measured once, on a synthetic journal of 14 TiB in memory, on a busy machine. It is the worst case: every block scattered, which makes 1.5 million leaves
for each TiB, and a million objects.

| | Measured | Target |
| --- | --- | --- |
| Memory for each TiB | 138 MiB: 54 of leaves, 40 of objects, 37 of bitmap, 5 of deltas | 128 |
| Start | 57 s | 10 s |

Of those 57 s, the 1.4 GB of images take about 4, the allocator's classes 3, and a check of the leaves' pages 6. The other 43 go to 5.7 million records, at 7.6 µs each, since each lands
at a random place of the index. With a quarter of the records the start took 24 s. Reading the journal is not included. Every change states its result, so a replay may sort the records,
or skip those that a later image covers. A prototype that sorted them took 5 to 8 s. The format need not change for that.

## What went wrong

- **A read that never ended.** A lost leaf emptied a group, which still counted as existing. The next flush dropped it, so its key fell to the leaf before, which was corrupt too and had
  already been dealt with. The conformance suite stays within a few leaves, and did not find that. One seed of 24 in `many_objects.rs` did.
- **Discarding 50 GiB touched 5.7 MB,** where the suite allows 4 MiB. We guessed that freed pages waited too long, and earlier checkpoints changed nothing. The leaves were half empty, and
  repeated each object's key 16 times. Leaves that grow at their end are now packed full, and a repeated group takes one byte.
- **A node of a full cluster could not catch up.** Reads had stored stamps until half of the reserve was gone, and the returning node needed a little more for the same stamps, since
  its leaves were cut differently. The extent engine's charge depended on the contents alone. A catch-up's stamps now count leaves as if they were full, and no deltas.
- **The simulator took 66 GB** on its first run with this engine. Its stores claim a vast capacity, and a store that is not thin has a bitmap for all of it.

## Left for later

One flush is in flight at a time. A waiting operation is tried again after every outcome. A search for leaks copies the whole bitmap at once. A device that has grown is used from the next start.

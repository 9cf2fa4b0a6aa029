# Scattered blocks, and long free runs

## The problem

A store puts each block on any free page, so small overwrites break up both its data and its free space.

- A thin file kept only a tenth ahead of its data. After overwrites, nearly each small write was a request of its own: 2.8 for three replicas.
- An aged MiB took 257 reads of the device, where Vitastor, which overwrites in place, takes 8.

All times here are medians of three alternating runs of `paddock-bench compare`, on eight cores of a very busy machine, with the trial profile.

## Long free runs

A thin file now takes another step whenever less than an eighth of it lies beside long holes. It stops at three times its data, or at a sixty-fourth of what its file system has to spare.

| Six files on a disk that flushes | Without | With |
| --- | --- | --- |
| thousand 4 KiB writes a second, in two series | 29.5 (26.4-30.6); 16.1 (15.4-17.5) | 48.3 (47.0-51.7); 21.7 (19.8-29.7) |
| device writes for each | 2.8; 2.9 | 0.67; 0.57 |
| 1 MiB writes a second | 286 (248-373); 214 (173-224) | 438 (424-448); 254 (237-333) |
| device writes for each | 312; 290 | 22; 29 |
| the longest of those 1 MiB writes, ms | 340; 734 | 471; 740 |

The simple way was a step of 96 MiB for every file. A store never gives space back, so that would take 96 MiB for an empty drive, also from a file system that is nearly full. It would not help a store of many gigabytes either.
The chosen rule takes nothing until overwrites have done the harm, and nothing from a file system that has less than 64 steps to spare, or does not say. In a test with 16 MiB of data the file grew by 17 MB, and its requests fell from 2,815 to 784.

A large file gains only as far as its busy part fits into that sixty-fourth. A block device has all its space from the start, and is unchanged.

## Rewriting in order

A read of 32 to 256 pages counts as scattered if its runs average less than four pages. When a guest has read the same place so twice, the store writes the checked data to long runs, under the same versions.
It does that only while no commit is under way, and leaves a thirty-second of the device in long runs for large writes. Resyncs and scrubs rewrite nothing, and neither does a range with blocks of several layers.

| A lone read of 1 MiB, on six loop devices | Median, µs | Device reads | KiB written |
| --- | --- | --- | --- |
| aged, without rewriting | 2,499 (2,159-2,519) | 262 | 5 |
| aged, with it | 1,921 (1,644-2,026) | 83 | 161 |
| fresh | 1,506 (1,449-1,550) | 4 | 4 |
| Vitastor, aged | 1,036 (905-1,073) | 8 | 0 |

Those runs last 1.5 s, and include the rewriting. In earlier runs of 5 s the reads fell to 20, and the writes to 39 KiB. The second read of each range still pays in full.
**The goal of Vitastor's time was missed, at 1.85 (1.82-1.89).** A fresh read takes 1.54 of it, and no placement can do better than that.

**Wear.** A rewrite writes each page once. A small write adds at most two runs, so it leads to at most eight rewritten pages, and only if the range is read twice in between. An idle disk, or one that is only written, costs nothing.

The first test of a write during such a read proved nothing, as its mutant showed. A gateway gets only 128 small reads at a time, and the test crashed the store before the rest had come.

## Not built

- **Overwriting in place,** now that [a frame can carry a block](one-write-for-a-commit.md). Quiet drives would then never age. But a read of the old version would race with the write, and a busy drive would lose the requests that its writes share.
- **A compactor for a full drive.** With no long runs left, nothing is rewritten. Making some needs a map from pages to blocks, which the store does not have.

## The store's CPU

In a profile of 4 KiB writes on 48 loop devices, the store and its device had a fifth of the drives' threads, and the kernel a third. The largest parts in user space were the allocator with 5%, copies and AES with 4% each, and the keyed hash with 2%.
No function of the store had over 1%. The part that could be cut was the number of requests, as above and by carrying. Encoding a frame into one buffer would save about 1%, and was left.

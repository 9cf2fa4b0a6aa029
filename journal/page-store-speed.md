# Tuning the page store

## The problem

The page store was in use, and had never been timed. The example `measure` now runs it alone on a loop device in memory, in turn with bare fio.
Its first run showed 35,000 small writes a second, which is 16% of fio's and half of what the extent engine made. With the map not cached it made 1,400, against 18,000.
[The start and the memory](page-store-start.md) have an entry of their own.

The figures are from a shared machine, where an unchanged build differed from itself by a fifth. Trust the counts, and ratios within one row.
The extent engine's come from the same example, edited by hand to build against commit d397aac3.

**The roofline.** fio takes 4 to 5 µs for a request. A tag takes 0.6 µs. So reads can reach about 87% of fio's, and writes that share requests could pass it.
A write over 12 TiB needs four requests and four hashes, or about 20 µs.

## What each change gained

| Change | Measure | Before | After |
| --- | --- | --- | --- |
| Groups in columns, shared holes, and merging in place, together | µs of CPU for a write at depth | 27 | 7.7 |
| Shared holes alone | device writes for each | 0.92 | 0.11 |
| A commit goes out at 64 writes (tried with a page of records) | % of fio's writes | 57 | 67 |
| Touching a group's bytes before reading its runs | µs of CPU for a write | 8.5 | 8.0, within the noise |
| 64 flushes side by side, read ahead | writes a second over 12 TiB | 1,400 | 4,100 |
| One pass over the waiting jobs for a commit, and not for each of its writes | the same | 4,100 | 15,000 |
| A job is tried again only once its leaf has come | cold reads a second | 50,000 | 73,000 |
| No discards of what is about to be written | 1 MiB writes a second | 920 | 1,130 |
| The delayed seal | KiB; device writes, for a lone write | 12.6; 3 | 8.5; 2 |

The 4,100 was measured on busier cores than its neighbours, so it understates the first of its two rows and overstates the second.

## Groups in columns

A group was a list of runs in postcard's numbers of varying length. Each write decoded 64 entries and encoded them again, which took 40% of a node's time.
Now each group stores the common high bytes of its generations, sequences and pages once, and gives the rest a fixed width. A lookup skips a run by its first byte, and a merge copies the runs that it leaves alone.

A generation is a position in the event log, and so has three or four bytes. A lone block took 23 bytes, which left room for only two scattered groups in a leaf. It now takes at most 19 with such stamps, and three fit.

The first merge in place checked only that the new runs fit the old columns. A run that is cut gets a new first page, which may not fit either. The conformance suite failed at once.

## Where small writes go

Once holes made up a quarter of the free space, each write took the smallest hole, even on a nearly empty drive. The commit "Simulate seven rules for placing small writes" has the simulation.
These are requests for each write, in batches of 16, with requests for a later 1 MiB write in brackets. The first figure is for uniform 4 KiB writes, and the second for skewed ones of many sizes.

| Rule | 25% full | 50% | 70% | 85% |
| --- | --- | --- | --- | --- |
| The smallest hole | 0.95; 0.98 (1) | 0.99; 0.99 (4) | 0.99; 1.10 (31) | 1.00; 1.50 (128) |
| **Share holes of 8 pages while they are an eighth of the device** | 0.13; 0.28 (1) | 0.48; 0.33 (15) | 0.83; 1.11 (32) | 0.98; 1.50 (128) |
| The same with 4 pages | 0.23; 0.42 (1) | 0.25; 0.47 (10) | 0.73; 0.70 (51) | 0.97; 1.50 (128) |
| The same with 16 | 0.10; 0.23 (1) | 0.66; 0.74 (10) | 0.89; 1.10 (31) | 0.99; 1.50 (129) |

Four pages cost large writes too much at 70%, and large reads 7%. The chosen rule made fresh stores faster and left full ones alone, so it turned the target "aged against fresh" from 91% into a miss.

## The seal

Two pages cannot tell a rotten frame from a torn one, so 9 KiB for a lone write means that the next commit must be its seal. The log now waits 10 ms for one, and at most 20.

The price: if the store crashes within that time, *and* a whole page of that commit goes bad before the next start, the commit looks torn. Its watermark is then too low, which the node's note or its verification shows.
That case existed before, for the length of one write, and a busy store is always in it. [Four tests](changed-tests/page-store.md#with-the-delayed-seal) had to let the time pass.
The delay [was later taken out](bugs/bad-page-drops-answered-commits.md).

**One write for a commit** would need the frame beside its data. Frames would then need a chain that survives rot, and would leave holes among the data. An aged store has no room beside its data anyway.
To find the most that this could gain, a trial left the frame out altogether. In two rounds a write took 12.8 and 13.7 µs at depth 8, against 14.0 and 13.6, and no less at depth 1 or 32. So the ring stays.
One or two commits in flight, instead of four, were within the noise too.

## The ends of a drive

At each boot a host looks for signatures in the first 4 MiB and the last 1.5 MiB of every device, and a guest's RAID or LUKS header there could make it claim the drive.
So the ring covers the start, and the last 2 MiB stay unused. The parity of a commit's data would still have put a sector of the guest's choice into the ring. It is now masked with a secret.

## Homing is not built

The format has room for it: a move is a record with a delta, a taken page and a freed one, as a repair is. A run's escape byte has room for new kinds of entry.

We expect it to be of less use than simulated. A night's merges on a full 15 TB drive would leave about 100 million moves. Their homes cannot all be held in memory, so either the merges wait for the copies, or nearly all are skipped.
A cheaper step is to read across the short gaps that overwritten blocks leave in a run.

## What is left

[A second tuning](page-store-second-tuning.md) followed.

- A cold write takes 31 to 39 µs. The memory allocator has up to a sixth of that. A lone delta takes 76 bytes, and flat arrays would give each flush three times the writes.
- A cached write spends a sixth of its time waiting for the memory of its delta and its leaf.
- A thin file keeps only a tenth ahead of its data, so it ages like a drive that is 90% full. After small overwrites, a 1 MiB write took about 90 requests there. Growing the file for long runs would cure that, at a cost in space.
- The rounds of `cold` over 1 TiB are shorter than a lap of the flushes, so its KiB for each write range from 6.8 to 9.6.

**Superseded by [the page store](page-store.md).** The engine of extents that this entry describes is deleted.

# The store: a journal, extents written in place, and what rot may cost

*4 January 2027. Figures are from `cargo run --release -p paddock-device --example measure`: the store
alone, on one thread of a 32-core virtual machine that was busy with other work. Trust the CPU times and
the ratios more than the tails.*

## The problem

A replica's answers are only as good as its stamps. If a stamp falls without anybody knowing, a quorum
can lose an acknowledged write while every node believes that it is well. So the store has two jobs that
pull against each other. It must throw away a commit that the power tore, in silence, or every power cut
would make every node untrusted (R10). And it must never throw away, in silence, one that rotted. On the
device the two look alike.

It must also hold 2.5 million objects in 512 MiB, start in 10 s, and cost almost nothing when empty.

## The shape

An operation takes effect in memory in one step, and only its *reply* waits for the commit. We first
sketched two states, staged and durable, with reads parked between them. One state with held replies
needs no pinning and no second lookup, and a running store and recovery share the code that changes it.

| Part | Choice | What we passed over, and why (reasoned, not measured) |
| --- | --- | --- |
| journal | two areas, each round from the start of one | a ring: even a lightly loaded node ends up touching all of it, 600 times on one machine |
| index on disk | a log of records, compacted four records to a change | records in place: one more random page for each random write, two with a mirror |
| tables | in place, a checksum in every sector | a checksum a page: a torn page would lose the stamps of blocks that nobody wrote |
| free space | worked out at start from the index | a stored bitmap: one more thing to rot |
| alignment | the ring copies into aligned buffers | aligned buffers in the core: tmpfs would pay for what only direct I/O needs |
| capacity of a file | counts blocks, and extents are only addresses | counting extents: 16 scattered writes would fill a 64 MiB store |

A write reads its table page first, if that is not cached. We accepted the extra read because it keeps
the digests exact in memory, which is what makes a catch-up cost what was missed.

## Torn or rotten?

- One commit is in flight at a time, so any later commit proves that the one before was whole.
- When none follows, a small *seal* says the same. Nothing waits for it.
- That leaves the last commit before a power cut, if its seal was not yet durable. Each commit therefore
  carries one sector of parity over its data, and its frame twice. One bad sector is mended, whether it
  was torn or rotten, so the question does not arise.

Tables have a parity sector a page too. The label, root, catalogue and a checkpoint's seal have two copies.

| Damage | Cost |
| --- | --- |
| one bit or sector, anywhere | nothing, or one block that is `Damaged` and keeps its stamp |
| one page | the same, or the 168 blocks of a table page and a listed loss of their slot |
| both frames of a commit | the store goes back to before it, and lists every slot as lost |
| both roots, both copies of a catalogue page, or a commit during its checkpoint | the store starts empty under a new id, which the cluster treats as a wipe |
| pages that cannot be read, and would cost one of the last two rows | [the node does not start](bugs/read-errors-at-a-start-erase-the-store.md) |
| both labels | refused as foreign: nothing says that it is ours to format |

**A limit.** A commit that loses more than a sector of data, or both frames, and also has no seal and no
successor, passes for torn. Only the mark shows that (R10). A table write that the device acknowledges and never makes
[is found](bugs/stale-table-page-is-believed.md) when the page is next read. The figures below are from before [checksums were keyed](keyed-checksums.md).

## Figures

On tmpfs, over 2 GiB of full objects; the range of three runs.

| | a second | CPU each | reads and writes of the file, each |
| --- | --- | --- | --- |
| 4 KiB random write, depth 1 | 86,000 to 98,000 | 10.2 to 11.6 µs | 3.9 |
| 4 KiB random write, depth 32 | 101,000 to 137,000 | 7.3 to 9.9 µs | 1.9 |
| 4 KiB random read, depth 32 | 342,000 to 354,000 | 2.8 to 2.9 µs | 1 |
| 1 MiB first write (skips the journal) | 1,830 to 1,950 | 513 to 547 µs | 1.5 |
| 1 MiB overwrite | 1,650 to 1,750 | 572 to 607 µs | 6 |
| 1 MiB read | 1,470 to 1,530 | 655 to 678 µs | 1 |

We hoped for 100,000 writes a second in well under a core, and it takes 73 to 99% of one. The five largest
entries of a profile of the whole benchmark, 46% together, are the kernel finding and copying tmpfs
pages. CRCs are 3%.

On the machine's virtual disk (ext4), one run each. A bare 12 KiB write and sync ran at 7,970 a second.

| 4 KiB random | io_uring, direct | four threads, page cache |
| --- | --- | --- |
| write, depth 1 | 3,130/s, median 144 µs | 880/s, median 252 µs |
| write, depth 256 | 41,000/s, 12.5 µs of CPU | 36,800/s, 56.7 µs of CPU |
| read, depth 256 | 112,000/s | 478,000/s, all from the cache |

With 2.5 million objects of one zero stamp, each rewritten once on average (one run, tmpfs): 334 MiB of
memory at the peak, caches included, and 3.9 s to open again without a clean stop. An empty store takes
28 KiB of disk, in a process of 2 MiB.

## What we got wrong

**Thirty-two layers cost ten times one.** We guessed that a bit for each table page would spare most
lookups. With 1% of each layer written, nearly every page exists, and they no longer fit the cache: a read
took 18.7 µs and 5.5 file reads, against 1.8 µs. Now a cache remembers which of the layers under the top
one wins each block. Those layers are sealed, so guest writes do not disturb it. The same reads take
3.0 µs against 2.2. A cold read still visits every layer once for each 168 blocks.

**A hard limit on the backlog made writes stand still.** On the real disk at depth 256 the journal filled,
and everything waited for the rest of the checkpoint. Room now opens in step with the checkpoint. Two runs each:

| | longest 4 KiB write | 4 KiB writes a second | 1 MiB overwrites a second |
| --- | --- | --- | --- |
| hard limit | 74 and 175 ms | 44,900 and 38,200 | 580 and 611 |
| **in step** | 26 and 23 ms | 37,900 and 37,900 | 473 and 484 |

It costs a fifth of the large overwrites at saturation. Stalls come first, so we kept it.

**Discarding a disk would have written its tables.** Seven pages for each object comes to 350 MiB a copy
for 50 GiB, and `mkfs` discards first. An object that is zeroed whole now keeps the stamp in its record
and has no table. That doubled the record, to 40 bytes; the memory figure above includes it.

**A torn commit could be accepted with one frame, and stay so.** Recovery sealed it, a second crash cut
the checkpoint short, one page rotted, and the whole store was given up: safe, but far too wide. Seed
22736 of the test that joins a crash to a ruined page found it. Recovery now writes the missing frame first.

**One seal for a checkpoint was one too few.** Seed 39106 of the same test ruined it halfway through. The
last commit then had to prove itself by its data, which the checkpoint had already written over, so it
passed for torn: an acknowledged commit was dropped, and a digest no longer matched its table. The seal
now has two copies, and with both gone a doubtful commit is never dropped in silence.

**Passing tests proved less than we thought.** The seeded crash test passed at its first run, so we broke
the code on purpose in 29 ways, such as a missing sync or space reused too early. It and its neighbours
caught 17. The other twelve need a slow read across a checkpoint, or two faults at the right moment. They
led to `races.rs` and the test just named, and all 29 are caught now.

**A boot could forget a loss.** It keeps the losses that are found after its submission, and looked for them among the
waiting operations. But submitting first retries those, before the boot is one of them. A table page that proved rotten just
then was dropped in silence. We saw it while making the queue hold operations as they are, and no seed ever had.

## Not tried

More than one commit in flight; a write with its sync in one request. A log-structured store [came later](log-or-extents.md),
and so did [notes](notes.md), which spare most small writes their table page, and [shadows](shadows.md).

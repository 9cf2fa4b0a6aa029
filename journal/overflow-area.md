**Superseded by [the page store](page-store.md).** That store uses only pages which the file system has already granted.

# The overflow area

**Problem.** A write that got `ENOSPC` truncated a ballast file and tried again. A program that kept filling the file system took what was freed, so the node
could not start and removals waited. [Counting space](counting-space.md#starting-and-deleting-without-ballast) has the measurements.

| Option | Verdict |
| --- | --- |
| A larger ballast. | The other program takes that too. |
| Allocate each page before its write is accepted. | `fallocate` cut scattered writes on ext4 to about a quarter, and the store would have to choose its places earlier. |
| **Keep the allocated file, and write into it (chosen).** | Nothing is given back, so nothing can be taken. While the area is empty, an operation only tests a flag. |

The area needed no change in the store's core or the simulator. They still say *ballast*, which now means the free slots of the area.

## Crashes

The file has a table page before every 256 slots, and a copy of it after them. An entry is an offset and a checksum, and lies within one sector.
At first there was one copy. A review showed that one flipped bit then zeroed a whole page of the store, which is more than its parity repairs.

- A sync makes the slots durable first, and writes their entries only then. An entry that came first could show the slot's former data under the new offset.
- A slot whose mapping is dropped stays out of use until a sync has erased its entry.
- Copying back syncs the slots, writes the pages, syncs the store's file, and only then erases the entries.

A crash in that last step leaves a page in both files. Later writes would go to the slot alone, and losing the overflow file would then uncover an older page with a good
checksum. So the store's file must have zeroes under every durable mapping, and a start restores that. The same rule exposes an old copy of the overflow file: an entry
is ignored where the store's file has other data. A lost file or a rotten entry leaves zeroed pages, which the store reports as damage, or as an old drive if they were its last commits.

The crash test ends 12,000 runs at a random step, with a power cut in half of them. We broke seven rules in turn, and the unit tests failed each time.

## The event log

The log alternates between `events` and `events.new`, which exchange their names, and both have room allocated beyond their ends. Truncating the spare would free its blocks,
so its old contents are padded with bytes in which no write ends. The reader strips them, and recovery is unchanged. The padding depends on the offset. It was
`0xFF` at first, which made a last sector that rotted to all ones look unused, as zeroes would have.

## A removal that made no room

The audit's `discards_on_full_file_systems` failed, and stalled in the same way with the ballast files. A removal freed about 80 MiB, but a store of 1 GiB took no new data until about 300 MiB were free,
for its journals and shadows. A store that is short of room uses rounds of 1 MiB and no shadows, which need about 20 MiB. So it may now refill what it has deleted since the shortage
began, as far as more than that is free. A restart forgets what was deleted before it.

## What remains

- The area is finite, and a node that has used it up waits, or fails to start, as the simulator still allows. Each start takes about two pages until there is room again.
- A copy-on-write file system needs new blocks for overwrites, so the area does not help there, although a ballast could. We tested tmpfs and ext4, and [later btrfs](remaining-limits.md#copy-on-write).
- With io_uring, operations on redirected pages, and every sync while there are any, block the data thread. So does copying back, 1 MiB at a time. We did not measure that.
- `paddock inspect` reads through the table, but `file_offset` still names the page's place in the store's file.
- A build from before the area ignores the file, and finds its pages damaged or missing. No format number guards against that yet, so make room before going back to such a build.

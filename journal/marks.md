# Marks: damage that hides data, and never destroys it

## The problem

A block whose newest version has no good copy must fail, or a guest would get older data as if it were current. So replicas copied that version as a *damaged stamp*, which freed their older data.

That destroyed the last acknowledged data in two cases, each with one bad sector: [beside a loss of power](bugs/corrupt-orphan-fails-a-read.md) and [beside a rebuild](bugs/rebuild-copies-a-corrupt-orphan.md).
The rotten write had never been answered, but nothing could show that. A gateway could also write damaged stamps, since its consistency check needed to, and so [could fail every `wait`](bugs/wait-passes-with-lost-blocks.md).

## Options

| Option | Verdict |
| --- | --- |
| Tell orphans from acknowledged writes more finely. | Tried before, with witnesses and lists of later writes. Each case that it spared needed state of its own, and the two histories can leave the very same bytes. |
| Do not copy the damaged version, and let the slot wait for an operator. | [Tried before](bugs/corrupt-orphan-fails-a-read.md#what-was-tried). It stalled the slot's other blocks. |
| Copy it as a mark, and keep the older data beneath. | Chosen. The slot goes on, the block fails, and an operator can still go back. |

A mark is no new kind of version. It is the damaged version itself, with its tag, so a rotten copy and a mark have one digest, and good data heals both.
Only the store knows the difference. The extent engine has no room for two versions in an entry, so it keeps what lies beneath in its index. Marks are rare, and only nodes write them.

## `paddock disk recover`

We first meant the command to read the older data and write it through NBD, like an import. That would have needed the VM to stop, or a second writer.
Instead it sets a flag in the state, and whichever gateway has the disk attached does the work under its ordinary locks. With no guest, a node attaches the disk.

- **It reads the versions of every object.** The nodes' lists of damaged blocks hold 64, and those of a snapshot never leave them. The cost is a round trip for each 4 MiB, eight at a time.
- **It reads each block twice under one lock:** once as a guest would, which waits for any good copy, and once beneath the marks. One read beneath, compared with the version that the search had found, was our first design.
  But a fill can leave a *higher* orphan beneath a mark, which then looks like a later write.
- **A block that has rotted on every replica is left alone.** Zeroes would turn an error into wrong data where we know that there was data.
- **Its counts start again** if another gateway takes the work over.

## What we missed at first

- **A coalesce deletes its source, with what lies beneath its marks.** Removing a nightly snapshot would have destroyed the data within a day. So a coalesce first copied that data, and then the mark.
  A flattening could not: older data in the clone would hide the base's mark until the mark itself arrived. We told operators to recover a clone first, but one who did not got zeroes from `disk recover`.
  Now the store puts a lower version beneath a mark that it has already, so a transfer sends the mark first. One request with both would have needed a new message and a new store operation.
- **A coalesce stopped waiting for a drive that was `Out`,** since a levelled drive is no replica. A story of the old design caught that. It now waits for every home drive.
- **A read through many layers could show a replacement before it was durable.** The store remembers which lower layer wins, and then waited only for that layer. One seed of the conformance suite found it, once marks had changed its timing.

## A lost orphan over a lost block

The consistency check cannot outrank a damaged orphan if the version before it has no good copy either, since it may not write a mark. At first it left that block, and called the disk clean.
A story let both come back, the lower one first, and the block read two ways.

| Option | Verdict |
| --- | --- |
| Let the gateway copy the mark. | It could then forge damage, unless nodes signed their marks. |
| A request that has the replicas take the orphan as acknowledged. | A seventh kind of resync, for a case that takes three bad sectors in one block. |
| Survey the object again until the block is settled. | Chosen. Within one layer the nodes' repairs spread the mark by themselves. Over a sealed layer they mend the older block, unless a fourth sector is bad, and only then does the disk stay unclean. |

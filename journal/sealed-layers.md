**Superseded in part by [coalescing](coalescing.md), [tags](tags.md) and [one check](one-check.md).** Each drive now merges layers by itself, and a reconciliation compares versions in place of data.

# Sealed layers

**Problem.** A script with nothing but a hypervisor's credential rewrote a snapshot, and a clone of it on another host. It waited
for a fold, which routine retention starts, and sent its own data as one of the fold's writes. Reading the code for similar holes
found five more. Each is now a story in `tools/sim/tests/stories/layers.rs`.

| A gateway could | Effect |
| --- | --- |
| write anything into the layer that a fold fills | An old snapshot changes. |
| declare a fold finished | A layer is deleted before it is copied. |
| write a stamp from before the last snapshot | It ties with a sealed block, or hides a higher one in a clone's base. A later fold or flattening changes what shows. |
| leave a write on one holder, and say that it had drained | The snapshot depends on which holders answer, until a merge spreads the write. |
| write to a holder that had not yet heard of the snapshot | The same, after the snapshot command has returned. |
| give the holders different data under one stamp | The snapshot depends on which holder sends the data, for ever: merges compare only stamps. |

## Who copies

These were worked through on paper.

- *Replicas check a gateway's copy against their own source layer.* A replica that missed the block cannot check it, a flattening's
  source is on other nodes, and the end of the fold would still be the gateway's word.
- *Each replica folds locally.* [Rejected before](snapshots.md#getting-the-space-back), because a block can move behind a merge's cursor. It cannot flatten either.
- *A node attaches the disk for the transfer.* The guest would have to give the disk up for as long as the copying takes.
- *A node's own gateway copies, without attaching the disk (chosen).* A transfer never took a lock or drew a stamp, so it had no
  need of the attachment. The quorum code is unchanged, and with it the rules about damaged blocks and full clusters.

The node is the holder of the disk's first slot that has been present longest. Taking the first holder that is present, as for a
caretaker, would start a long flattening again whenever that holder returned.

Replicas now refuse a gateway any stamp from before its top layer began. Read repair used to send such stamps. It was never needed for
them, because every sealed block is on a quorum already.

## Replicas that disagree

The last three holes have one cause: a layer is sealed on the gateway's word. These too were worked through on paper.

- *A node sweeps before the seal.* The guest would be paused for the sweep, no snapshot could be taken with a zone down, and a sweep compares only stamps.
- *The snapshot cannot be read until a node has compared stamps.* A gateway can get the same effect with different data under one stamp, so this alone gains nothing.
- *Digests include the blocks' checksums.* Those are CRC-32C, for which anybody can make collisions.
- *The snapshot cannot be read until a node has compared the data.* The first snapshot of a large disk would be unusable for hours, and every
  snapshot for as long as a holder is away.
- *A node compares the data in the background, and until then readers do (chosen).* Both pick the highest version and, among equal
  versions, the highest bytes. So the reconciliation changes nothing that a reader has seen, if that reader heard every holder.

**What remains.** A reader that cannot hear one holder cannot know what that holder was given. We chose to serve the read. It could be
closed by having a holder that was away discard whatever the other two lack, but a store cannot lower a block's version, and emptying
the layer instead would break the promise that a reboot copies only what was missed. A snapshot shows `reconciled` once it is beyond this.
That gap [was closed later](bugs/snapshot-cannot-be-read-while-a-replica-is-away.md).

**Cost.** Every block that is new in a snapshot is read once from each holder. Measured once, with a debug build, three nodes and data in
memory, on a machine with a load average of 46 on 32 cores. The snapshot of 1 GiB returned in 15 ms, and was reconciled after 11.6 s.

| One request at a time | During the reconciliation | Afterwards |
| --- | --- | --- |
| 4 KiB of the disk, median | 145 µs (130 µs before the snapshot) | 101 µs |
| 4 KiB of the snapshot, median | 152 µs | 123 µs |
| 1 MiB of the snapshot | 427 MiB/s | 602 MiB/s |

Work that waits for every holder asks nobody until all are `Up`. Otherwise each epoch of a reboot wave would have every waiting reconciliation ask again.

## Thin disks

A transfer used to ask about every 4 MiB of the disk, which for 64 TiB is 16.8 million quorum reads. An audit gave up on it after three minutes.
It now asks each slot's holders which objects exist. For a disk with two blocks, measured once each on the same busy machine, the old code in a release build and the new in a debug build:

| | Flattening | Fold | Sweep |
| --- | --- | --- | --- |
| 256 GiB, before | 2.6 s | 2.1 s | 0.01 s |
| 256 GiB, after | 0.03 s | 0.13 s | 0.02 s |
| 64 TiB, after | 0.44 s | 0.21 s | 2.1 s |

What is left is one request for each slot, which is one for each 4 GiB of a large disk. The sweep always worked that way, and is unchanged.

A clone's base may be a clone too, and be flattened meanwhile. Its objects then move up, and the lineage below is cut off. So the lineages are
listed one after another from the bottom. From the top, an object could move into a lineage that had been listed already.

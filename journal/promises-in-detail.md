**Superseded by [the promises](../docs/promises.md),** which have all of this that still holds. It describes release 0.3.0, where the voters granted the leases.

# The promises in detail

[The promises](../docs/promises.md) state their limits briefly. These are the conditions and timings behind them, as they stood when that page was cut.

## A write that was acknowledged is on two drives

`accept-loss` covers no later loss. The clients of every disk, clone and snapshot that it may change get an error.

## There is one history of the cluster

An epoch is *stale* if it is older than the newest that the node has installed. A node that is cut off cannot know of a newer one.

## A reboot copies only what was missed

Each absence has a grace period of its own, but the slots of a node that rejoins six times without catching up move away until it has. A rejoin after half a grace period counts twice.
A node with no space to catch up says so with its answer, which then counts only if the third replica is heard too, or is silent.

If one more node fails during a wave, a new snapshot cannot be read on another host until that node or the wave is back, and a migration's destination may wait to read.
If the stand-in and another replica both lose their data, the slot waits for `accept-loss`, even once the rebooted node is back.

## One copy is never enough

A full replica does not count for a write that needs space. With two of them full the write fails with
`ENOSPC`. With one full and another absent it waits, and so do reads
of its blocks, until the absent one is back or `Out`. Overwriting, discarding and removing need no space for data. A discard
of blocks that a snapshot or a clone's base holds frees nothing and stores their stamps, so it may use a quarter of the reserve.

**A [known issue](../docs/known-issues.md#hangs-and-crashes) breaks this:** a full cluster gives `ENOSPC` [for the first overwrite of a block that a snapshot or a clone's base holds](bugs/overwrite-of-a-snapshot-s-block-needs-space.md).

A read never fails for lack of space. It needs some only after a gateway has died, to settle what that may have left, and
each node keeps a thirty-second of each of [its limits](../docs/runbooks.md#near_full) in reserve for it. No one gateway can take more than
three quarters of the reserve that it finds. A read waits, for an absent replica or for space, if the reserve is gone:

- Half of it can go to a flattening, and to such reads while a replica is silent but not yet [levelled away](../docs/design.md#the-levelling-rule), or the slot is moving. That replica may use the same half to catch up on their stamps.
- The other half goes only to writes that were on their way, unless another program takes it from the file system.
  A read then waits only for a write that reached one replica alone, over a snapshot or before a full replica rebooted.

Act on `NEAR_FULL`. [The journal](full-cluster.md) says why these two remain.

A request that waits for one slot holds up those that overlap it, and its disk's snapshot, switch-over or release. Requests for other slots
go on, unless the waiting ones fill the guest's queue or its share of the gateway's memory.

On any host but the one that wrote it, a read of a new snapshot, of a clone of it, or of a disk that is rolled back to it, waits [until the snapshot is reconciled](../docs/security.md#snapshots), which takes two of its replicas.
It also hears the third if that is `Up`. A broken link between two nodes costs ten seconds.
A block that one of those two has no space for [must wait](bugs/snapshot-cannot-be-read-in-a-full-cluster.md#why-the-rest-must-wait) for space or for the third. That the other blocks wait with it is [a known issue](../docs/known-issues.md#hangs-and-crashes).

Whatever must be ordered does wait for the voters: opening a disk or a snapshot, also one that is open already, the switch-over of a migration, and the moment at which
a snapshot is taken, for which the guest is paused. If the leader is lost just then, that takes an election,
which begins within 1.2 s. If another voter falls silent, and only a bare majority is left, ordering waits once for about a second.
The first request on a new link to a node needs no leader, but waits until a majority of the voters has answered that node. So does its first read of a disk that was just attached, or whose layers have changed.

After `accept-loss`, a slot's reads wait for each of its remaining drives, until those have verified each other.

## A bad drive tells no lies

- An old drive can give a stale read in these three cases only:
  1. **Both drives that acknowledged a write lose it, and neither loss is noticed.** No drive then shows that the write existed. A loss is noticed if the drive is behind its note, or behind a watermark
     that the voters have heard (every 0.6 s; up to 1.9 s at 800 processes). Voters that lose power forget what they heard in the last 0.1 s or so, and a new voter knows only the logged watermarks (every 5 s for each 100 nodes).
     A third copy on a replica that [hands the slot over](bugs/both-drives-lose-a-write.md#during-a-move) before either has rejoined does not help.
  2. **One drive loses it unnoticed, and the operator gives up the other** with `accept-loss`, or has set `recovery whole-copies accept`. What that one has left still counts if it is running, and has gone back no further than its last start and its last move or verification.
  3. **A host is reverted together with its memory, its [hardware clock](../docs/operating.md#nodes-in-virtual-machines) does not show that,** and it does not find out in time. It finds out before it serves if the voters that heard it between the write and the revert include one of every majority, not counting itself.
     Until its next heartbeat is answered it also votes. If it ends before that, its drive loses its seats, or is unverified after a loss of power. A voter that loses power forgets what it heard in the last 0.1 s or so, and a new one knows what the leader had heard.
- After a loss of power or a `force-quorum`, reads wait for each replica that may have the last copy of a write: [`DRIVES_UNVERIFIED`](../docs/runbooks.md#drives_unverified). If that replica never returns, or returns without its data, they need an operator.
  Kills, pauses, partitions and clean reboots add no wait, and neither does one node or zone that loses power and returns. [The known issues](../docs/known-issues.md#waits-that-are-the-price-of-a-right-answer) lists the exceptions.
- A drive that has no space for a slot does not regain its seat, and the slot has two copies until there is space.
- If the only copy of a write is found damaged while a copy waits for it, the block reads as `EIO` until it is overwritten or [recovered](../docs/runbooks.md#blocks_lost). That holds even if the write was
  never acknowledged, because no replica can tell that from a write whose second copy was rolled back.
- The founder's drive is the only one with the cluster's events until a moment after there are three nodes, of which two run.
  No disk is made before then.
- The voters allow for one drive at a time that is old without knowing it. Wiped and corrupt ones know, and there may be any number of them. Damage to a log's very last write counts as an old drive.
- A block with no good copy reads as `EIO` until all of it is overwritten, and status names it ([a known issue](bugs/restart-hides-a-lost-block.md#what-remains) can delay that). A flattening carries it along as that,
  once every replica has answered; it waits for one that is `Out` to return or be replaced, which takes its removal or `accept-loss` if the others have no good copy. It also waits while a drive only fails to read its copy.
- An old voter's drive can still begin a second history if the operator forces a quorum with it, or if one of three or five voters is reverted or copied together with its memory, and its hardware clock hides that. When two
  histories meet, the one without a quorum [stops](../docs/runbooks.md#two-histories), [even if it is the longer](bugs/stranger-s-event-log-erases-the-cluster.md). Wipe a node rather than restore it.

# A forced quorum that gave up a snapshot, a roll-back, a growth or a handover lost writes in silence

## How it showed

In stories. A voter missed one such change, a guest's write was acknowledged after it, and a quorum was forced back to that voter. The write was gone, and status showed no loss.
After a growth, the next snapshot was also never reconciled.
Found by an attack on [another fix](given-up-removal-changes-a-snapshot.md).

## Cause

The write had gone to a layer, an object or a node that the forced log does not give the disk. No node had left meanwhile, so no store had recorded an entry of the abandoned history.
A reconciliation listed the object beyond the disk's end, which no replica lets it read.

## Fix

- **A new top layer, or a growth.** A replica takes no write until its store has recorded that entry. Both that acknowledge are then abandoned, and the slot waits for `accept-loss`, which names the disk.
- **Two handovers.** A source answers a backfill only once it has recorded the move. The second backfill has a source among the first replicas, and [one abandoned store](given-up-removal-changes-a-snapshot.md#fix) suffices.
- **One handover.** The write is on a replica that was to stay, and the others verify against it. If that one is missed, only the incoming replica knows. So the state remembers which slots were moving when a quorum was forced,
  and their data then counts as lost.
- Listings and digests end at the disk's end.

The writes are still lost, as `force-quorum` warns. After the acceptance, a disk that grows again may show them.

## Cost

On each replica, one more commit before the first write after a snapshot, a roll-back or a growth, or after a restart if a disk has had one, and before it backfills another node. A replica whose file system is full refuses those meanwhile.
The state has a position for each disk that has grown, and two numbers for each slot that was moving at a forced quorum.
More stores are abandoned after a forced quorum that gives entries up. Even after one that gives up none, `accept-loss` cuts off the clients of a slot that was moving, unless only its outgoing replica is missed.

## Test

The stories in `given_up_changes.rs` that end in `reported_lost`, and `a_snapshot_is_reconciled_although_a_growth_that_was_given_up_has_left_an_object_beyond_the_end`. Each was seen to fail without its fix.

## What else was looked at

A flattening changes no read (`a_forced_quorum_may_give_up_a_flattening`). A disk's removal is [recorded by its deletions](store-deleted-data-in-an-abandoned-history.md), and a new disk vanishes as a whole.
By reading: the ids of disks, layers and snapshots carry their era. An assignment's epoch can be used again, but a replica empties the slots that the log does not give it when it rejoins, and a rejoin calls off its moves.
A roll-back that nobody has written after, and whose old layer no store has deleted yet, is undone like any other command that is given up.

## Attack

By reading only, and nothing was found. A resync that must wait for the record asks for the same range again, so its session cannot end without those blocks. Every layer that exists has a disk, so no write is skipped for the lack of one.
A disk never shrinks, so ending a listing at its size hides nothing that a snapshot or a clone shows.

# A snapshot whose removal a forced quorum gave up came back with later data

## How it showed

In a story. A snapshot was removed, and its layer took a guest's write or a coalesce's copy. A forced quorum then went back to a voter that had missed the removal. The snapshot existed again, its replicas were trusted, and it showed the later write.
Found by an attack on [another fix](removed-snapshot-frees-nothing-in-a-full-cluster.md).

## Cause

A store recorded its node's last entry before it pruned or deleted, but not before it wrote over a removed snapshot's blocks.

## Fix

A replica stores nothing in a reopened layer, or in a coalesce's destination, until its store has recorded the entry that allowed it. That goes for a resync's copies too.
After such a forced quorum the store is *abandoned*, and untrusted. A rebuild keeps higher stamps, so it must never be rebuilt with its copy and without the operator's knowledge:

1. **Another replica is untrusted too.** The slot waits for `accept-loss`, which names the snapshot.
2. **Another replica needs it as a verifier.** Each does at its first rejoin after a forced quorum, and a rebuild needs both to have rejoined. So the slot waits for `accept-loss` too.
   Its data now counts as lost: the command names the snapshot, cuts its readers off, and marks it as no base for a backup. The others verify against the abandoned copy before they are read, so nothing changes afterwards.
3. **The operator had given it up before it returned,** and the others have done without it. It then empties the slot, and the snapshot is intact.

In the second case the store cannot empty the slot, since it may have the last copy of a write that another drive has lost. So the snapshot does change, but not in silence.
Refusing only the stamps that are later than the snapshot was rejected. The disk may need them, and after a roll-back and a second removal nothing tells them apart.

## Cost

The first such write on each replica waits for one more commit, and again after a restart. A resync repeats its comparison until then. Eight bytes for each member in the state.
A single abandoned store now makes `accept-loss` cut off the clients of all its slots, whatever it had done. Before, that took two.

## Test

In `given_up_changes.rs`, each with a mutant or seen to fail before its fix: `a_store_that_wrote_into_a_snapshot_whose_removal_was_given_up_loses_its_seats`,
and the three stories that begin with `a_snapshot_whose_removal_was_given_up`.

## Attack

The first fix left a write that had reached one replica, which `accept-loss` then spread while it said that nothing was lost. Stories also showed that for a replica that returns late, and for a resync's copy.
[Other entries](given-up-change-loses-writes-in-silence.md) lost writes in silence. Only read: a drive that is put back beside an abandoned one, which now waits for the operator, and an abandoned replica that goes `Out` before the acceptance.

Another review looked for a slot that is emptied wrongly, by reading only, and found none. Both other copies must be trusted, have rejoined since the forced quorum, and no longer wait for the abandoned one.
So they have resynced from it, or the operator has given it up.

## An error in place of the later data

An independent review called the second case a wrong answer, announced or not. The old data is gone, but the later write shows by its stamp, which is of the snapshot's `sealed` generation or a later one.
A gateway now takes such a version for damaged, when it reads a snapshot that has lost data after a forced quorum. That covers exports, clones and flattenings. The disk itself still reads those stamps, so the objection above does not apply.
For a disk that was rolled back to the snapshot, the late stamps are those from before the roll-back.

Dropping such snapshots at `accept-loss` was rejected. Nothing says which snapshots had been removed, so all would go, with their intact blocks.

It costs nothing until a quorum has been forced, and then one look at the disk's snapshots for each read.
`a_snapshot_whose_removal_was_given_up_shows_no_later_data_once_the_loss_is_accepted` read the later data without it.

An independent test found two ways past that. `disk recover` took the late version for the older data beneath, and now leaves the block: `a_recovery_does_not_take_such_later_data_for_older`.
And a clone whose purge or flattening was given up may lie on no snapshot, so its base now ends with the origin's next layer: `a_clone_whose_purge_was_given_up_shows_no_later_data_of_its_origin`.

### Keeping the bounds

The bounds were only in the snapshot's record, and in that of the layer above it. Removing the snapshot again, coalescing that layer or purging the disk erased them. A clone or a rolled-back disk then showed the later data.

The state now keeps a disk's *bounds* before each change of its snapshots or layers, whatever the command or event. It keeps the seal of a layer on which a clone lies, and the generations that a roll-back has left behind.
It does so in every cluster, because a base can lose its bound long before a quorum is forced. Entries before `WatchLosses` replay as they did, so what was removed under an earlier program has no bound.

Refusing those removals was rejected without a trial. Nothing says which snapshots have later data, so every older one would stay for as long as its disk. The trash and flattenings also end without a command.

That costs about 20 bytes for each base and roll-back, and a pass over the disk's layers at each removal.
Four stories in `given_up_changes.rs` read the later data without it. Their names end with `once_that_is_removed_again`, `removed_again_with_its_disk`, `has_lost_a_later_snapshot` and `once_its_origin_is_purged`.

An independent test of this fix found a regression. We had kept a roll-back's bound only beside a sibling layer, but any other branch can be merged into a common ancestor. A snapshot then showed that branch's data.
The bound now holds while any layer outside the chain overlaps it in time: `a_snapshot_whose_removal_was_given_up_shows_no_data_of_another_branch`.

### What remains

A clone has no bound if an earlier release had removed its snapshot, and coalesced the layer above that. Take two runs with a write in the disk's second generation. In one, the clone's snapshot has begun that generation. In the other, a reopening has, and the snapshot follows the write. It and a later one are removed.
Once the clone's purge has merged the layers and is undone, the drives and the records of the layers are the same, and the write is right only in the second run.
So such a base [now fails its reads](clone-without-a-bound-shows-later-data.md).
A generation that began after the clone was made [has a bound](clone-shows-writes-from-after-it-was-made.md).

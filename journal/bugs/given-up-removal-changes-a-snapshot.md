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

# A snapshot whose removal a forced quorum gave up came back with later data

## How it showed

In a story. A snapshot was removed, and its layer took a guest's write or a coalesce's copy. A forced quorum then went back to a voter that had missed the removal. The snapshot existed again, its replicas were trusted, and it showed the later write.

## Cause

A store recorded its node's last entry before it pruned or deleted, but not before it wrote over a removed snapshot's blocks.

## Fix

A replica stores no write in a reopened layer, or in a coalesce's destination, until its store has recorded the entry that allowed it. After such a forced quorum the store is untrusted.
Each acknowledged write is on two stores, so the slot then waits for `accept-loss`, which names the snapshot.

## What remains

If the only such write reached a single replica, that one is rebuilt from the other two, after an `accept-loss` if they are unverified. A rebuild keeps higher stamps, so the write spreads, and the snapshot changes.
The replica cannot empty the slot instead. When it rejoins, the others may only seem trusted because they have yet to rejoin, and it may have the last copy of other blocks.

## Cost

The first such write on each replica waits for one more commit, and again after a restart. More stores are rebuilt after a forced quorum that gives entries up.

## Test

`a_store_that_wrote_into_a_snapshot_whose_removal_was_given_up_is_not_trusted`, with a mutant.
`a_snapshot_whose_removal_was_given_up_does_not_show_a_write_that_reached_one_replica` is expected to fail.

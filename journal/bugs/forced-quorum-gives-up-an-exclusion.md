# An unanswered write appeared after a forced quorum had given up an exclusion

## How it showed

In a story. A gateway died with a write on one replica alone, which was away. Reads returned the older data under an [exclusion](../exclusions.md). A forced log ended before that event, and the next read returned the orphan write. Status showed no loss.
Found by an attack on [another fix](reads-cause-a-bulk-catch-up.md).

## Cause

A restamp leaves its verdict on two drives. An exclusion left it only in the log.

## Fix

A replica answers a read that may rely on an exclusion only once its store has recorded that entry. One that is behind the reader in the log, and so may not know of an exclusion, catches up first.
A forced quorum that gives the entry up then finds two untrusted stores, and the slot waits for `accept-loss`, which gives the disk's clients an error. The orphan may show after that, like any change by an accepted loss.

Letting the absent replica's lone stamps lose after every forced quorum would avoid that wait. But such a stamp may be an acknowledged write that its other drive lost with the power, and without a record nothing tells the two apart.

## Cost

Eight bytes for each exclusion in the state. A replica's first read under an exclusion waits for one commit, and so for space if its file system is full.
A forced quorum that gives up an exclusion on which a read relied distrusts those stores as a whole, as it does when it gives up a departure.

## Test

`an_orphan_write_stays_ruled_out_although_a_forced_quorum_gives_up_the_exclusion`, `a_replica_that_has_not_heard_of_an_exclusion_answers_no_read_that_relies_on_it`
and `a_forced_quorum_may_give_up_an_exclusion_on_which_no_read_has_relied`.

## Attack

The story now goes on to accept the loss. The waiting read gets an error, every quorum then shows one content, and a write that was acknowledged after the exclusion is still there. Nothing was found.
Only read: a read that the excluded replica itself answers, a replica that was rebuilt or replaced meanwhile, and a log that keeps the exclusion but not its end.

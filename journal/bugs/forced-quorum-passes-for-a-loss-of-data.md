# After a forced quorum, giving up a verifier cut guests off if a replica was left out

## How it showed

In a story. One replica was left out of a snapshot, a quorum was forced, and a second replica never returned. `accept-loss` would have cut off the slot's guests and marked its snapshots as having lost data, although the third was intact.
Found by an attack on [another fix](left-out-copy-is-accepted-unchecked.md).

## Cause

A copy that is unverified for all epochs passed for one [of stamps alone](left-out-copy-is-accepted-unchecked.md). After [a forced quorum](old-drive-matches-a-forced-log.md) every copy is.

## Fix

It passes for that only if its node has lost data since the forced quorum. One that got its stamps earlier now counts as having data. The left-out copy then [waits for a second `accept-loss`](unconfirmed-last-copy-is-destroyed.md), and is not lost.

## Cost

None.

## Test

*sim* `giving_up_a_verifier_after_a_forced_quorum_cuts_nobody_off_although_a_replica_is_left_out`, with a mutant.

## Attack

Someone else staged the case that the fix now misjudges. One drive got only stamps before the forced quorum, and the other was wiped, so the left-out replica had the last data.
The first `accept-loss` named no disk, status then showed `BLOCKS_LOST`, and the second brought all 100 blocks back. That story is kept:
`a_left_out_replica_s_data_is_kept_if_only_stamps_from_before_a_forced_quorum_are_left_beside_it`.

By reading, a node that left before the forced quorum and returns without its data is misjudged in the same way, since its loss is dated by its departure. That was not staged.

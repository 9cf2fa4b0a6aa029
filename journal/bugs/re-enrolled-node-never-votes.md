# A removed node that was enrolled again never voted

## How it showed

In [seed 520022836](../fresh-seeds.md#beside-the-last-fixes) a voter got a new host and was removed while the cluster had no leader. It then joined again and served its slots, but never voted.
A node that is no longer a voter by then is never made one. No answer was wrong, but the cluster had one vote fewer.

## Cause

A new host revokes the former one before it votes, and proposes that once. Here one entry had that revocation and then the node's join.
The join made a new member, which had no record of the revocation. So the node went on waiting for a proposal that had been ordered already.

## Fix

The member keeps that record when it joins again, as it keeps its boot. The revocation itself was never undone, so no node votes beside its former host.

## Cost

None. Such a node proposes one event fewer.

## Test

`a_removed_node_that_is_enrolled_again_votes_although_one_entry_revokes_its_old_host_and_lets_it_join` failed without the fix. The mutant is `join_forgets_the_former_host`. With the fix the seed passes.

## Attack

A trial enrolled nodes again 48 times on real processes, with paused voters and old hosts that returned. 69,993 requests were checked, and every node voted.
But the program without the fix passed 19 rounds too, so these runs did not hit the race.

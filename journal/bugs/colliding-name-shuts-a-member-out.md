# A name with a member's id shut that member out

## How it showed

Found by the trial that attacked [the fix for revoked nodes](revoked-node-lies-to-a-voter-that-is-behind.md), on real processes. A node's id is 32 bits of its name's hash, and `host2056` and `host104913` have the same.
The second one's join was refused, but had first revoked the member's credential. And revoking the second name made the member a silent voter for good.

## Cause

A new node proposes to supersede the earlier hosts of its id before it joins, and only the join compared the names. The record of revoked nodes goes by id too.

## Fix

No token admits such a name, a node that has one speaks for no member, and its revocation is not recorded under the member's id.

That left one order of events: a name is revoked, and only then a node with the same id first joins, with an older credential. Its join is now refused.

That refusal never reached it, since the others drop all that a revoked id sends. So a node that has no view yet asks its contacts every ten seconds who is revoked, and logs the other name and what to do.
It acts on none of those answers.

## Cost

Such a node needs another name, or a new credential. Among 600 names, any collision has a chance of 1 in 24,000.

## Test

`a_name_that_has_a_member_s_id_does_not_shut_that_member_out`, `a_node_does_not_join_under_another_name_s_revocation` and `a_new_node_says_that_it_stays_out_because_its_id_was_revoked_under_another_name`

## Attack

On real processes, a trial brought the colliding name in with a token, with a credential from `credential issue`, and as a gateway, and revoked it each time. Both nodes were refused.
The member kept running and voting, and a guest went on writing with another node down.
On real processes, a node that first started under the other name's revocation stayed out, and joined with a new credential. But it logged only that no contact had answered, and not the refusal. With the trial's script it now logs the reason.

On real processes, the node logged the other name after ten seconds, although one node was paused and another killed, and it stopped at once on SIGTERM. With a new credential it logged no such warning during 24 seconds without a quorum, and then joined. Nothing was found.

**Superseded by [admins without a quorum](../admins-without-a-quorum.md).** What this file leaves open is no longer so.

# A node that is behind lets a revoked admin use what needs no quorum

## How it showed

By reading: such a node showed its last known state, started a scrub and took `force-quorum` from an admin whose revocation it had not applied.
The record does not say who found it.

## Cause

Those requests exist for the time when there is no quorum, and without one a node cannot know what it has missed.

## What was tried

- Starting a scrub now needs a quorum.
- Before it answers without one, a node asks the voters for their last revocation, and applies the log that far. If it cannot within a second, it sends the admin elsewhere.
- A voter refuses `force-quorum` if any entry of its log revokes the caller. It went by the applied entries only, and a voter that loses power just after a commit has not recorded that commit.

A revocation that has returned is in the logs of a majority of the voters. So the voters that obey its subject are a minority, unless one of the others has lost its log or has an old drive.

The rest has no fix. Take a node that is down while an admin is revoked, and starts while it can reach nobody. Take a second run in which nobody is revoked. The node's drive, and all that it receives, are the same in both.
In the second it must show that admin its status, and pass `force-quorum` on, or no outage could be diagnosed or ended. The same holds for voters whose logs lack the revocation. Having `revoke` wait for
every node's lease would not help, since these requests must work without a lease.

## Cost

No scrub starts without a quorum. The other routes under `/self` take a round trip to the voters, or 0.4 s while there is no leader. Every command asks two nodes for one of them, `/self/credentials`, and now gives those a second where it gave half. A voter's report has one more position, and the message that forces a quorum names its caller.
A revocation that was never committed also keeps its subject from forcing a quorum.

## Test

`a_node_that_is_behind_and_alone_starts_no_scrub_for_a_revoked_admin`, `a_node_that_is_behind_and_can_reach_a_voter_tells_a_revoked_admin_nothing`,
`a_node_that_is_behind_and_can_reach_a_voter_shows_a_revoked_admin_no_list_of_revocations`, `voters_that_know_of_a_revocation_let_its_subject_force_no_quorum` and
`voters_that_have_a_revocation_but_forgot_that_it_was_committed_let_its_subject_force_no_quorum`. The rest was [cured later](../admins-without-a-quorum.md) after all, as `a_node_that_is_behind_refuses_a_revoked_admin_what_needs_no_quorum` shows.

## Attack

The node that was behind passed `force-quorum` on to voters that knew better. They now check the caller.

Someone else then checked the proof, by reading. It holds for a node that can reach no voter which knows. A node that could reach one still showed `/self/credentials`, the list of revocations and the highest serial, and checked its caller only at
the head of the request. That was staged, and the route now asks the voters like the others.

A trial then used real processes. A node that was paused during a revocation gave the revoked admin no list when it resumed. Honest commands still worked while the leader hung, and so did the runbook for lost voters, with three nodes and with six.

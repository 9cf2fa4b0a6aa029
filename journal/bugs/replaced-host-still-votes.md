# A replaced process still voted, so two hosts of one name split the cluster

## How it showed

n3 hung, and a new host joined under its name. The old process woke during a partition, and both sides had a majority. Without a partition the two took the name from each other for ever.
Found by the outside check of cdf07e0.

## Cause

Raft knows voters only by name, and a process that saw a later rejoin of its name just rejoined again.

## Fix

- A member with no claim first has the older credentials of its name revoked, and votes only after a later entry. The former host is then refused with an alert of its own, and stops.
- A forced newcomer votes before that. But it has first heard from the voters with whole logs, and those ignore lower serials of its name from then on. They keep the serial in their
  log's frames until the revocation is there, so that a restart does not lose it, and [pass it on](candidate-counts-a-replaced-host.md).
- A rejoin with a later credential revokes the older ones too, and so does a host with such a credential and a copied drive, before it votes.
- A process stops when it installs a later rejoin of its name by another process.

A copy of a running host has the same credential. Once the copy has rejoined, the original stops at the first entries that it gets. Until then [only the later of the two votes](copy-of-a-voter-votes-beside-it.md).

## Cost

A node with an empty log needs one more commit before it votes, and `credential revoked` then lists its name. A host that was replaced must join again to return.
There is a new event, and messages carry the sender's serial. Once a newcomer has surveyed the voters, the former host stays ignored even if the newcomer is abandoned, and needs a new credential.

## Test

`a_host_that_was_replaced_does_not_vote_by_its_note`, `a_host_that_was_replaced_while_it_hung_stops_and_says_why`, and the consensus tests in `replaced_hosts.rs`.

## Attack

Three staged tests broke the first form of the fix, and the second and third points of the fix now cover them:

- A voter restarted before it heard of the revocation, and elected the former host: `a_host_does_not_vote_beside_a_forced_replacement_although_a_voter_restarts_before_the_revocation`.
- A forced newcomer restarted with a claim, and never revoked anything: `a_forced_replacement_that_restarts_before_anything_is_ordered_still_revokes_the_first_host`.
- A new host with a copy of the drive had a claim from the start: `a_new_host_with_a_copy_of_the_first_host_s_drive_revokes_it_before_it_votes`.

Voters that the newcomer never reached can still form a majority with the former host. That takes a `force-quorum` beside voters that were not in fact gone.

The revocation at a rejoin was read for late and repeated arrivals of either host, also within one entry. Nothing was found. The gap above [now has a test](unreached-voters-elect-a-replaced-host.md).

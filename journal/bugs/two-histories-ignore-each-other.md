# Two histories met, and nobody was told

## How it showed

A review of the stated limits found it by reading, and a consensus test then showed it. Two sides that each had a quorum dropped each other's messages, and both went on. A process without a quorum did stop, but only its own log said why,
and systemd started a gateway again within a second.

## Cause

A fork was dealt with between two processes, and never reached the state.

## Fix

A node with a quorum logs each process that it meets in another history. Status shows `OTHER_HISTORY` until `accept-loss`, on both sides, and there is an alert.

At first no rule picked a side to stop. An independent check of the proofs objected that the operator has picked one by forcing it. So a process now stops once two nodes have shown it a later era with a quorum,
if its own history has reported one of them gone. One node alone could have been misled by a revoked one. And without the second condition, a copy of the cluster that was forced for a rehearsal would stop the original.
A test of that rule stopped a healthy original all the same: it had met the copy, and later one of its own nodes rebooted. Only an absence at the first meeting counts now
(`a_history_does_not_stop_for_a_node_that_it_comes_to_miss_only_after_meeting_it_in_a_forced_one`). That did not cure the case on real processes: two nodes still stopped in three of three runs, for a cause that was not traced.
3bfb29a2, which lacks the whole rule, stopped nodes in six of eight. The bug is open.

A side also stops if its log is both shorter and of an earlier term: it cannot see the fork, yields to the other's term, and so loses its quorum.
The first version of the test met that by chance, once other changes had shifted the lengths. The other side then names it.

With the new entries, `a_voter_whose_false_entries_hide_or_put_off_a_revocation_is_stopped_and_misleads_nobody` failed: the misled voter no longer stopped. A voter that hears a leader counted that as its own quorum,
even against that very leader, whose messages do not all show the fork. Now a quorum does not count against the node that leads it, and the test passes unchanged.

## What remains

The two sides [cannot know of each other while they are apart](unreached-voters-elect-a-replaced-host.md). Both go on if they are of one era, or meet before either has missed the other. A hostile gateway can raise the warning, under its own name.

## Cost

One event, which needs format 3.

## Test

`a_history_that_was_given_up_stops_once_it_meets_its_missing_nodes_in_the_forced_one`, `two_histories_that_each_have_a_quorum_name_each_other_once_they_meet` and `a_node_and_a_gateway_that_stop_for_another_history_are_named_until_the_operator_accepts_that`.

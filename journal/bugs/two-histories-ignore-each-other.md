**Superseded by [the address rule](../address-rule.md).** What this file leaves open is no longer so.

Partly superseded by [the address rule](../address-rule.md), under which one witness stops a history.

# Two histories met, and nobody was told

## How it showed

A review of the stated limits found it by reading, and a consensus test then showed it. Two sides that each had a quorum dropped each other's messages, and both went on. A process without a quorum did stop, but only its own log said why,
and systemd started a gateway again within a second.

## Cause

A fork was dealt with between two processes, and never reached the state.

## Fix

A node with a quorum logs each process that it meets in another history. Status shows `OTHER_HISTORY` until `accept-loss`, on both sides, and there is an alert.

At first no rule picked a side to stop. An independent check of the proofs objected that the operator has picked one by forcing it. So a process now stops once two nodes have shown it a later era with a quorum,
one of them on a link that it has dialed. One node alone could have been misled by a revoked one. And without the second condition, [a copy that was forced for a rehearsal](forced-copy-stops-the-original.md) would stop the original.
That condition was at first that the history had reported one of them gone. It spared no original, and let two histories go on that met before either had missed the other.

If both were forced, the operator has picked neither, and at first both went on. Now the one whose era began with the lower term stops. That may be the one with the guests, whose drives keep its data.
The latest terms would not do, since two restored voters skip up to 2^20 terms in their survey, and would then stop the true cluster. A lead of 2^26 served at first, and let both go on once in 60,000.
So every message now ends with the term that began its sender's era. That needs no format, since 0.2.0 ignores trailing bytes.

With the new entries, `a_voter_whose_false_entries_hide_or_put_off_a_revocation_is_stopped_and_misleads_nobody` failed: the misled voter no longer stopped. A voter that hears a leader counted that as its own quorum,
even against that very leader, whose messages do not all show the fork. Now a quorum does not count against the node that leads it, and the test passes unchanged.

## Three nodes

An independent test of the fixes found that among three nodes, where one side has a copy of a node, both sides often go on. With both forced, both kept their quorum in 3 of 6 runs, and both acknowledged writes in the two of those that tried.
With one forced, the other kept its quorum in the 3 of 6 runs in which the copy did not lead, although its guest's write timed out. Of five nodes, one side stopped in 4 of 4 runs.
By reading, `was_given_up` needs two successors, but a follower speaks only to its leader, and a node ignores its own name. So each node may hear just one node of the other side.
The case with one forced side looks like a regression of 4d4ebe60, which was not bisected. In 7 runs of an earlier program both never went on: the right side stopped in five, and neither had a quorum in two.

Now every voter probes the other voters after a forced quorum, so the other side hears the followers too. A node that cannot check such a probe asks back, and the prober compares the logs.

## What remains

The two sides [cannot know of each other while they are apart](unreached-voters-elect-a-replaced-host.md). A hostile gateway can raise the warning, under its own name.

Both go on if the forced side has a copy of each of the other's nodes, and only one original. The copies dial only each other, so there is one witness.
The attempt c084c98f believed any one node, and a node that had strayed into a rehearsal's copy then stopped the whole original. 94950dd4 believed one only if the command had named that very process.
An independent test of that fix cut a true node off, so that a rehearsal's command named it, and the original stopped. So that rule went again.

No rule can do both. That rehearsal and a true restore beside one surviving node are the same run, and differ only in what the operator meant. `a_rehearsal_does_not_stop_the_original_although_its_command_has_reached_one_of_that_s_nodes` plays it.

## Cost

One event, which needs format 3. Each control message is a byte longer, and seven after a forced quorum. Each voter of a cluster that was ever forced sends one more message every two seconds.

## Test

`a_history_that_was_given_up_stops_and_is_named_once_it_meets_its_nodes_in_the_forced_one`, `one_of_two_forced_histories_stops_once_they_meet` and `a_node_and_a_gateway_that_stop_for_another_history_are_named_until_the_operator_accepts_that`.
`one_of_two_forced_histories_stops_although_their_terms_are_close`, `a_history_of_three_nodes_that_was_given_up_stops_once_it_meets_the_forced_one` and the other tests of `forced_copies.rs`.

On real processes behind a firewall, `as_root_one_history_of_three_nodes_stops_once_it_meets_another_that_was_forced_beside_a_copy` failed in 2 of 9 runs without the fix, and `as_root_one_of_two_forced_histories_of_three_nodes_stops_once_they_meet` in 2 of 4.
`a_history_that_was_given_up_stops_although_it_shares_only_one_node_with_the_forced_one` is expected to fail.

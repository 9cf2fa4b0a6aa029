Superseded by [the address rule](../address-rule.md), which cures all that remained here.

# A forced copy of a cluster stopped the original

## How it showed

An independent test of the fixes restored three of five nodes at other addresses, and forced a quorum there, as a rehearsal does. Once the copy could reach the original, the two nodes that had not been copied stopped for "another history", and guests stalled.

## Cause

The copy has the original's credentials, and dials the nodes that it lacks at their true addresses. Those took whatever had the name `n3` for n3.

- A voter's quorum does not count against its own leader. So a message from the leader's *copy* stopped it at once. A node that had just started, or was in an election, had no quorum either.
- Messages for a peer go on the link on which it was last heard. So the copy got the votes and heartbeats that were meant for the original.
- The copy's heartbeats brought its watermarks and its accusations, and its replies named positions for which a lease then waited.
- A node with the shorter log cannot see a fork, and adopted the copy's term.

## Fix

Only a dial of a node's recorded address shows which host has its name. A peer that has dialed this node is a *stranger* if it shows another history, or a later era that cannot be checked yet.
It is answered on its own link, its link carries nothing else, and it stops nobody. The node dials the recorded address instead, and the old rules judge that answer. Heartbeats name their sender's last entry, so that a stranger's are dropped too.

The first guess was wrong. 16ce9737 blamed the rule that stops a history which was given up, and made that count only nodes that were missed at the first meeting. Its test had no links, so it passed, and the real case still failed.
That condition is gone: the address tells a copy from a successor, so [a history that was given up](two-histories-ignore-each-other.md) now stops whether or not it has missed anybody.

An independent test of the fix held the format back. Heartbeats then name no entry, and the copy's took two nodes of the original out of service. A voter's heartbeat has always said where its log ends, so that serves instead.
A copied node that was no voter still passed. Now every heartbeat ends with its sender's last entry, in any format, since 0.2.0 ignores trailing bytes.

## Cost

A heartbeat is up to 20 bytes longer.
A node of a history that was given up stops only once it reaches the other at a recorded address or a contact. Until then it has no lease, and serves nothing.

## What remains

The heartbeats of a copied node that is no voter still count if that runs 0.2.0. They have no term and no era, but only a position and an epoch. If the original's log has that pair, the true node could send the same after a restart, and must be answered, or it could not rejoin during an upgrade.
A copy whose pair the original never had could be told apart. That was not tried.

A node that has had no quorum for two leases follows a forced cluster whose log continues its own. That is just what it must do after a true restore at new addresses, which it cannot tell from a rehearsal.

An independent test found that the original's gateway stops once a voter has strayed so. A lease waits for the highest position that any voter has named, and the original may never reach that. Without a lease the gateway has no quorum, and stops for the other history.
Ignoring replies of a later era was not built. In the very same run, that wait is what ends the writes of [a history that was really given up](two-histories-ignore-each-other.md#what-remains). `a_node_that_has_strayed_into_a_forced_copy_with_a_longer_log_stops_no_gateway_of_the_original` is expected to fail.

The same test stopped the whole original with one copy, to which a cut-off voter gave its quorum. That is the very run in which a history of three nodes was given up, and must stop. `a_rehearsal_with_one_copy_does_not_stop_the_original_although_a_true_node_gives_it_its_quorum` is expected to fail.

## Test

`a_forced_copy_neither_stops_nor_stalls_the_original_while_each_of_its_nodes_reboots` and `a_forced_copy_does_not_disturb_an_original_that_holds_its_format_back`, on real processes.
`a_node_without_a_quorum_does_not_join_a_forced_copy_whose_log_continues_its_own` is expected to fail.
`a_copied_node_that_is_no_voter_does_not_pass_for_its_original_before_format_3` passes, and the test after it, with a heartbeat of 0.2.0, is expected to fail.

# A voter whose event log waited for space counted as voting

## How it showed

By reading, and then with real nodes. One voter of three could not append to its log. Status was `ok`, and `maintenance begin` let a second one stop.
The record does not say who found it.

## Cause

A reply to Raft's heartbeat needs no write, and [a wait for space must not end the node's lease](hung-event-log-goes-unnoticed.md#fix). `maintenance begin` did not look at the voters at all.

## Fix

The leader reports how far each voter has acknowledged the log. A voter that has owed an acknowledgement for a lease is listed as silent.
`maintenance begin` orders an entry, and is refused unless every running voter of the other zones acknowledges it. That also covers a log that has only just begun to hang, and a voter that may not vote yet.

The leader also replaces such a voter, as it does one that leaves, and first hands over if it is the one. A node whose write has waited for half a lease is not made a voter.

## Cost

The leader's report is a few bytes longer. A voter without space that no other node can replace holds up maintenance until it has some, or the operator adds `--force`.
The node stays a replica, since a full cluster must go on serving so that disks can be removed.

## Test

`a_voter_whose_log_waits_for_space_does_not_count_as_voting`, `a_voter_whose_log_waits_for_space_is_replaced_and_not_chosen_again_until_it_has_some` and
`a_voter_whose_event_log_waits_for_space_keeps_other_zones_from_stopping_as_root`.

## Attack

The first fix only reported the voter, which kept its place although other nodes were fit for it. The replacement was added, and staged for followers and leaders among 9 and 12 nodes.

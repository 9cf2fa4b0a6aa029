# Two zones were shut down cleanly, and the one that returned needed `force-quorum`

## How it showed

[The table of waits](../voter-recovery.md#what-it-costs) had it, for 9 and 30 nodes, and a review of the journal listed it. A new consensus test met it in 4 of 30 runs with nine nodes, and in 2 of 30 with thirty.

## Cause

The leader replaced a voter that had said goodbye by removing it first, and adding its successor next. The quorum ended between the two steps, with seven voters. Four of those ran later, and a survey among seven needs five.

## Fix

With an even number of voters, the successor is added first. Nine voters need no larger majority than eight.

## Cost

None is known.

## Test

`a_larger_cluster_needs_no_operator_if_two_zones_are_shut_down_together_and_one_returns`.

The table's one wait after a shutdown in turn did not show again, before or after the fix, in 30 runs each with 8, 9, 12 and 30 nodes.

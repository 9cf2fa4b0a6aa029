# After a blackout, two whole zones ordered nothing without an operator

## How it showed

Every host lost power, and one of three zones stayed down. Status asked for `force-quorum`.
Shown by the outside check of cdf07e0, and known in part before it.

## Cause

A restarted voter must hear one other voter of every majority. With an odd number of voters, a bare majority is one short of that.

## Fix

The voters are even in number from six nodes up, and no zone has half of them. Two majorities then share two voters. With three voters [no rule can do it](../voter-recovery.md#what-it-costs).

## Cost

There is an eighth voter. Seven nodes have six voters, and an even split leaves neither side a quorum.

## Test

`a_cold_start_without_one_zone_needs_no_operator_from_six_nodes_up`.

## Attack

With 9 and 30 nodes, none of 30 runs each waited. With one voter behind and two slow drives, [no leader was elected](survey-ends-every-election.md). That came from a later change, and is fixed.

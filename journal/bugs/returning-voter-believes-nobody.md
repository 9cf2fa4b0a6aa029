# A voter that had missed a change of voters believed nobody

## How it showed

n3 was off while the cluster grew from three nodes to six. n1 and n2 died, and n3 booted. Four of six voters ran with whole logs, and waited for `force-quorum`. Release 0.2.0 recovers by itself.
Found by an independent test of the voters.

## Cause

A process without a lease [wants a second node's word](revoked-node-lies-to-a-voter-that-is-behind.md) before it takes entries. When nobody has a lease, a majority of the voters must answer.
It counted only the voters of its own old state, which were dead.

## Fix

If the sender names other voters, a majority of their number will also do, of nodes that name just the same voters. At least two must answer, since a revoked node could name any voters.

So one case still waits: a rebooted node reaches only a single other, which it does not know as a voter. With three voters it could not have recovered through that one anyway.

## Cost

None.

## Test

`a_voter_that_has_missed_a_change_of_voters_recovers_with_the_new_ones`.

# A revoked node can stop the cluster by way of a voter that is behind

## How it showed

In a consensus test. A voter was cut off while a node was revoked. That node then sent it one message, which named the latest possible [boot](copy-of-a-voter-votes-beside-it.md) for every node.
The voter ignored all the others from then on, and named those boots to them. Nothing was ordered again.

## Cause

Nodes trust one another, and a node that has not heard of a revocation trusts its subject too. Voters pass on the boots that they hear of, as they do terms and entries.

## What was tried

No fix was built, because none can be complete. Take a second run in which nobody is revoked, and the sender honestly reports a new host. The voter that is cut off has the same drive, and gets the same bytes.
It must believe them there, and the others must believe it, or [a candidate would count the replaced host](candidate-counts-a-replaced-host.md). A bound on serials would not help, since a lie just above the true serial does the same.

Guarding the boots alone would gain nothing. By reading, the revoked node can also pose as a leader of a later term, and give that voter entries with which it then wins an election.

## Cost

None.

## Test

`a_revoked_node_does_not_shut_voters_out_by_way_of_one_that_never_heard_of_the_revocation`, an expected failure.

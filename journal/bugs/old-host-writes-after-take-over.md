# A replaced host could go on writing after `take-over` had returned

## How it showed

A host and two replicas of a slot were cut off from the voters. `take-over` returned, and a new VM opened the disk elsewhere. The old VM then wrote,
and was told that its write was saved.
Found by the outside check of cdf07e0.

## Cause

A replica that has not heard of the take-over serves until its lease ends. The command line asked each node to catch up, but skipped those that did
not answer. `remove --force`, and callers of the API, did not even ask.

## Fix

A node's heartbeat says how far its replica has installed the log. The API answers `take-over`, `evict` and a forced removal only once every node
but one has installed the command or is reported gone. One node is no quorum, and one that is reported gone has lost its lease.
A request that the replicas served before that may still get its answer later, but the next owner sees it like any earlier one.

## Cost

These commands take up to one heartbeat interval longer, and about a lease if two or more nodes have just fallen silent. One more field in a heartbeat.

## Test

*cluster* `a_host_that_is_cut_off_with_two_replicas_is_served_nothing_once_its_disk_has_been_taken`

## Attack

A destination that had only read [was still answered](destination-reads-after-take-over.md), which is fixed.

By reading: a node becomes `Away` only by its goodbye or by the lease rule. One that is being removed becomes `Out` as soon as it has no slots, and was then not waited for,
although it may have a lease. That would matter only if it were cut off, handed its last slot over and retired within one lease, together with another replica. It is now [waited for](retired-node-is-not-waited-for.md).

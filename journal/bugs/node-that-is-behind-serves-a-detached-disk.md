# A node that had missed a detachment let any gateway read the disk

## How it showed

It was a stated limit, which a review of the known bugs reopened. With real processes, `disk attach` returned while a paused node still had its lease and the old state.

## Cause

`disk attach` and `detach` returned once they were committed. A take-over waits until no quorum serves the old host, but a hostile gateway reads from a single replica.

## Fix

Both commands wait until every node has applied them or has been reported gone, which ends its lease. After four leases, or 14 s, they fail as `unconfirmed`.
An independent test of this fix found that under a lease of 20 s the client gave up first, and said that no node had answered. That added the 14 s, for take-overs too, and the client no longer calls that outcome unknown.
A take-over still waits only for a quorum, so that a dead host's disks can move at once. So do evictions and the removal of tokens, and a distrust does not wait.
That stays open, since the full wait would add a lease to every failover of the drivers. `a_disk_is_taken_over_only_once_a_node_that_missed_that_has_lost_its_lease` is expected to fail.

## Cost

Each command waits for a heartbeat of every node. That takes about an eighth of a lease. On six idle nodes, twenty commands in a row took 14.4 s in a dev build, and 0.6 s in an optimised one without the fix. Our first figure, 35 ms, was of one lucky command. It waits for about a lease if a node has just fallen silent.

## Test

*cluster* `a_disk_is_attached_or_detached_only_once_a_node_that_missed_that_has_lost_its_lease` fails without the fix. A long lease has [a fix of its own](long-lease-outlasts-a-command.md).

# While a node is too full to catch up, other hosts cannot read a new snapshot

## How it showed

In the check of the promises, three small stores were filled, snapshots were taken, and nodes failed and returned. With all nodes running again, a read of a snapshot
on another host was still waiting after 90 s. Two nodes had no space to catch up.

## Cause

Other hosts [wait until a snapshot is reconciled](unreconciled-snapshot-reads-two-ways.md), and that waited until all three replicas had caught up.

## Fix

A reconciliation compares whatever each replica has. It only needs each winner to be on two of them. A node that is too full to be rebuilt is [left out](snapshot-cannot-be-read-while-a-replica-is-away.md).

## Cost

With one replica away, the other two must both store every block. If one of them is too full for that, the reconciliation waits for space or for the third. That is a known issue.
With a block on one drive that counts, the loss of that drive would lose an acknowledged write, or show what the absent replica hides.

## Test

*sim* `another_host_reads_a_new_snapshot_although_a_replica_is_too_full_to_catch_up`. For the rest, `a_snapshot_is_reconciled_although_one_replica_is_away_and_another_is_too_full_to_catch_up` is expected to fail.

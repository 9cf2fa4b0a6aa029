# While a node is too full to catch up, other hosts cannot read a new snapshot

## How it showed

In the check of the promises, three small stores were filled, snapshots were taken, and nodes failed and returned. With all nodes running again, a read of a snapshot
on another host was still waiting after 90 s. Two nodes had no space to catch up.

## Cause

Other hosts [wait until a snapshot is reconciled](unreconciled-snapshot-reads-two-ways.md). That needs all three replicas to hold the same blocks, and a full one cannot store those that it missed.

## What was tried

No fix was built. Reading without the full replica would bring back the bug that the wait cures. A safe way needs a new rule: reconcile from two replicas, and have the third drop its copy of the layer.

## Cost

None.

## Test

*sim* `another_host_reads_a_new_snapshot_although_a_replica_is_too_full_to_catch_up`, which is expected to fail.

# While a node is too full to catch up, other hosts cannot read a new snapshot

## How it showed

In the check of the promises, three small stores were filled, snapshots were taken, and nodes failed and returned. With all nodes running again, a read of a snapshot
on another host was still waiting after 90 s. Two nodes had no space to catch up.

## Cause

Other hosts [wait until a snapshot is reconciled](unreconciled-snapshot-reads-two-ways.md), and that waited until all three replicas had caught up.

## Fix

A reconciliation compares whatever each replica has. It only needs each winner to be on two of them. A node that is too full to be rebuilt is [left out](snapshot-cannot-be-read-while-a-replica-is-away.md).

## Why the rest must wait

With one replica away, the other two must both store every block. If one of them is too full for that, the reconciliation waits for space or for the third.

Say that X is away, that F can store nothing more, and that A alone shows version 2 of a block. In one run the write was acknowledged, and X has it. In another a gateway gave it to A alone, and X has version 1.
A and F cannot tell these apart, and the first run forces a reader to be given version 2. Now let A's drive die and X return, which is one fault. In the second run no drive has version 2, and the snapshot has changed or lost a block under a clone that has read it.
So that answer needs a second copy, just as a guest's write does (promise 4). A stamp on F, where even that fits, would only turn the change into a lost block.

## What remains

That proof covers only the blocks that F lacks. But a layer is reconciled as a whole, so other hosts also wait for the blocks that A and F both have, and for the disk's other slots.
Serving those would need a replica to be left out of a part of a layer, before the reconciliation has ended. That was not tried.

## Cost

That wait. A coalesce of such a layer waits with it, so removing the snapshot frees nothing until then. Removing a disk does.

## Test

*sim* `another_host_reads_a_new_snapshot_although_a_replica_is_too_full_to_catch_up`, and for the wait `a_snapshot_waits_for_space_or_for_the_third_replica_while_one_is_away_and_another_is_too_full_to_catch_up`.
`another_host_reads_a_block_that_a_full_replica_has_while_a_third_is_away` is expected to fail.

## Attack

In `a_forged_block_reads_one_way_although_a_replica_is_too_full_to_catch_up`, a gateway hides a block on each replica in turn, while the full one is trusted, unverified or wiped. Every pair of replicas then gave a clone the same answer.
By reading: a hidden block that no second replica has half of its reserve left for makes the reconciliation wait too, for the reason above.

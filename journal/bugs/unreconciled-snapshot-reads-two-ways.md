# A snapshot that was not yet reconciled could read two ways

## How it showed

A broken-into host gave one replica other data than the other two, and that replica's node rebooted. An export and another host's clone of the next
snapshot gave the good data. After the reconciliation both gave the attacker's.
Found by the outside check of cdf07e0.

## Cause

Reads of an unreconciled layer waited 40 ms for the third replica, and then went on without it, although its copy could win the reconciliation.

## Fix

Each layer records which standalone gateways had the right to write it. Until it is reconciled, every other gateway waits to read it as a snapshot or as a
clone's base, and no flattening begins from it. `disk export` waits on the writer's host too, unless it is given `--unreconciled`.

Hearing all three replicas would not have been enough, since a coalesce or a move can drop the odd copy later. So the 40 ms comparison is gone.

A disk itself is still read without waiting, [unless it was rolled back](rollback-to-an-unreconciled-snapshot-reads-two-ways.md) to such a snapshot. It holds whatever its hosts wrote.

## What was tried

For the disk itself, we made it unclean whenever another host than the last attaches it. That took two lines, and the story of the open bug then passed, but only because its first read came before the consistency check had ended.
Such a read restamps the block. The check compares stamps, and the hostile host had given three replicas different data under one. With the reads after the check, the block read two ways as before. So we did not keep it.

A cure must compare the data. The next host would then wait for that at 96 MiB a second, after every migration too, or else fetch every block from all three replicas. We built neither.

## Cost

A snapshot cannot be read on other hosts, nor can its clones boot there, until the new data has been compared, at 96 MiB a second.
At first that [waited for all three replicas](snapshot-cannot-be-read-while-a-replica-is-away.md). Snapshots that only nodes' own gateways wrote are not affected. One more field in each layer's record.

## Test

*sim* `a_block_that_a_gateway_hides_on_a_replica_that_then_reboots_does_not_change_another_host_s_clone`;
*cluster* `the_export_of_a_snapshot_waits_until_its_replicas_have_been_compared_unless_told_not_to`
The disk itself still can read two ways: `a_block_that_a_hostile_host_wrote_reads_one_way_on_the_next_host` is expected to fail.

## Attack

Followed a layer's writers through coalescing, reopening, flattening and a rollback, by reading. Only [the rollback](rollback-to-an-unreconciled-snapshot-reads-two-ways.md) got round the wait, and is fixed.
The two mutants of this fix each fail their story.

## Later

[Tags](../tags.md), and a check whenever a disk changes hosts, cured what remained.

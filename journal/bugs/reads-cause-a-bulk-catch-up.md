# After a gateway's crash, reads during a reboot caused a bulk catch-up

## How it showed

The node that returned fetched all that guests had only read, and a clone took space for it.
Found by the outside check of cdf07e0.

## Cause

On an unclean disk, a read that did not hear all three replicas wrote the data again under a new stamp, to outrank any orphan write.

## Fix

The gateway makes the two present replicas agree, and logs an [exclusion](../exclusions.md) of the absent one. Reads then need not hear it, and nobody takes its orphans when it is back.

Reads still restamp while a replica is [silent but not reported gone](reads-copy-beside-a-silent-replica.md), and while the exclusion takes longer than a second, as it does when one of the disk's slots is stalled.

## Cost

A new event, and a record in the state for each such disk. The first reads after a take-over can wait up to a second. A disk without a guest gets a background attachment when the node is back.
If the disk has snapshots, a block with a real orphan may need both other replicas until that check has ended. A forced quorum that gives up the event [needs `accept-loss`](forced-quorum-gives-up-an-exclusion.md).

## Test

`a_node_that_reboots_while_a_gateway_crashes_does_not_fetch_what_guests_only_read`, and the other stories in `exclusions.rs`.

## Attack

The argument was read against each way in which a copy is written, deleted or given up. Four gaps were staged, gave wrong answers, and are fixed: [a coalesce](coalesce-under-an-exclusion-loses-a-write.md), which lost an acknowledged write,
[damage beneath an orphan](excluded-orphan-hides-a-good-copy.md), [a verifier that is given up](giving-up-a-verifier-ends-an-exclusion.md) and [a forced quorum](forced-quorum-gives-up-an-exclusion.md). [A drain can be held up](exclusion-holds-up-a-drain.md), which is open.
The guard on pruning and the backfill's wait now have stories.

Reading found nothing in old drives and wipes of the other two replicas, layers with a replica left out, moves, seals, roll-backs or slow restamps. A false exclusion changes only its own disk's top layer, which is sealed only once the exclusion has ended, and is then reconciled.
An exclusion of 30 nodes takes about 170 bytes, so a wave of 2,100 disks adds about 350 KB to the state until the nodes are back. That was computed, and not run.

## It came back, with levellings

The outside check of `8930e4e8` failed once in the same way: a node fetched 20 MB. 24 further runs held. Its record showed that the levellings had opened at once, and had ended 1.0 s later, just after the reads had given up waiting.

A drive holds the report of a move back for up to a second while other tasks of its queue are left, so that one epoch serves them all. The gateway's crash had queued repairs there, for its lost hints. A repair's end sends no report, so the whole second passed.
Now only fills and levellings count. Test: `the_repairs_after_a_gateway_s_crash_do_not_keep_a_levelling_from_being_reported`, which fetched 529 KB before.

A levelling that really takes over a second still has the reads copy their blocks until it has ended. Waiting for longer would stall the guest instead.

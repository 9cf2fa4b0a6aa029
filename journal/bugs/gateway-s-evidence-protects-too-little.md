# A gateway's evidence of a rollback protected only its own reads

## How it showed

A gateway that had seen a later watermark waited for the last copy. After it restarted, or on another host, the read was stale. Moves and coalescing copied the older data.
Found by the outside check of cdf07e0.

## Cause

The evidence was in one gateway's memory, and the cluster cannot act on a gateway's word.

## Fix

The cluster now waits without any evidence, under [the rejoin rule](../../docs/design.md#the-rejoin-rule). The gateway's record is gone, except that it ignores a process whose watermark falls.

## Cost

None beyond [those of the rule](one-old-drive-gives-a-stale-read.md#cost).

## Test

`right_after_one_node_lost_power_and_its_last_write` reads through another gateway. `right_although_a_failed_write_has_replaced_the_last_copy` restarts it.

## Attack

What is left of the gateway's record was read, with no finding. The rejoin rule, on which the fix rests, was not attacked here.

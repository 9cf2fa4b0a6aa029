# A resync that once took two seconds for an answer never stored anything again

## How it showed

After six seconds of congestion a catch-up kept its link full and stored nothing. With another node stopped, reads then never ended.
Found by the outside check of cdf07e0.

## Cause

An unanswered query was forgotten and sent again after two seconds, and its answer was thrown away when it came. The queue at the source only grew.
Behind a slow link every source also counted as late, so a second one sent the same blocks.

## Fix

An answer counts however late it is. A query is repeated, under the same id, only when the source has answered a later request. If one is overdue, the source is
pinged to find that out. A whole slot is fetched from a second source beside the first only when the first has been silent for longer than the latest answers explain.

## Cost

A lost query is repeated one round trip later. If a source hangs, the slots that were being fetched from it wait about four seconds for the other source, and not 50 ms.
Reads do not wait for that, since they resync their own objects.

## Test

`a_catch_up_over_a_slow_link_stores_nearly_all_that_the_link_carries`, for which the simulator has a link of limited rate.

## Attack

The pings and repeats were read for lost pings, refused ones and answers that come twice, with no finding. The same link beside a rebalance [still starved the resync](epochs-starve-a-slow-resync.md).

# While epochs keep coming, a resync over a slow link never ends

## How it showed

In the simulator, a node caught up over a link of 2 MiB a second during a rebalance. It received three times the 16 MiB that it had missed, and had still not caught up.
Guests wait for such resyncs after a loss of power.

## Cause

A resync drops the answers of older epochs, as a gateway does. It kept up to 8 MiB in flight, which took longer than the gap between epochs, and the repeats kept that queue full.
Only gateways could [ask for longer gaps](epochs-starve-a-busy-gateway.md).

## Fix

The queries in flight are halved whenever an epoch overtakes a slow answer, and grow again with useful ones. If a single query for each source is still overtaken, the node
reports that round trip, and the leader spaces the epochs out as it does for a gateway.

## Cost

Heartbeats have one more field. A node on a very slow link slows down every move while it resyncs. In the test, a third to a half of what the link carries is still wasted.
If one page for each source takes longer than two leases, a resync can still starve beside a rebalance. `paddock recovery pause` ends those epochs.

## Test

`a_catch_up_over_a_slow_link_ends_while_a_rebalance_makes_epochs`. For the rest, `a_resync_gets_on_beside_a_rebalance_although_one_page_takes_longer_than_two_leases` is expected to fail.
Its assertion holds when recovery is paused.

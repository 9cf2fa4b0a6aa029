# While epochs keep coming, a resync over a slow link never ends

## How it showed

In the simulator, a node caught up over a link of 2 MiB a second during a rebalance. It received three times the 16 MiB that it had missed, and had still not caught up.
Guests wait for such resyncs after a loss of power.
Found by an attack on [another fix](resync-collapses-on-a-slow-link.md).

## Cause

A resync drops the answers of older epochs, as a gateway does. It kept up to 8 MiB in flight, which took longer than the gap between epochs, and the repeats kept that queue full.
Only gateways could [ask for longer gaps](epochs-starve-a-busy-gateway.md).

## Fix

The queries in flight are halved whenever an epoch overtakes a slow answer, and grow again with useful ones. If a single query for each source is still overtaken, the node
reports that round trip, and the leader spaces the epochs out as it does for a gateway.

At first no gap was longer than two leases, so that a gateway that lies could not stop recovery, and anything slower still starved. Now a resync gets whatever gap it needs, since nodes are trusted.
A gateway gets a longer gap once it has asked in vain for as long as that gap, up to the grace period. The tests of that found three more causes:

- A resync's first flight was 8 MiB, which took a very slow link a quarter of an hour, and one epoch wasted all of it. Queries for data now begin one at a time, and double with each round trip of under 2 s.
- The reported figure was forgotten between two very slow answers. It now lasts, and two long round trips in a row are believed at once.
- A gateway ignored the answer to a ping that took over 10 s, so it took such a replica for down for ever, with or without epochs.

## Cost

Heartbeats have one more field. After each rejoin, a resync takes up to six round trips to reach its full window. A node on a very slow link slows down every move while it resyncs. In the test, a third to a half of what the link carries is still wasted.
Moves and rebuilds then finish one batch in two of its round trips. A gateway that lies can slow them to half of one batch in two leases.
Epochs for which somebody waits are not held back for that long: rejoins, departures, changes to disks, and the rebuilds of stalled slots. A burst of those still delays a very slow request until it is over.

## Test

`a_catch_up_over_a_slow_link_ends_while_a_rebalance_makes_epochs`, `a_resync_gets_on_beside_a_rebalance_although_one_page_takes_longer_than_two_leases`,
`a_guest_makes_progress_beside_a_rebalance_although_its_round_trips_take_longer_than_two_leases`, `a_gateway_that_lies_about_its_round_trips_cannot_stop_recovery`

## Attack

The long gaps were attacked by reading. Rejoins, departures, commands about nodes and the rebuilds of stalled slots do not wait for them. But a gateway could [save one up](gateway-saves-up-a-long-gap.md), which is fixed.

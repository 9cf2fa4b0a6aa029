# A node that keeps crashing is never replaced

## How it showed

A drive failed some writes, so its node stopped, and systemd started it again within the lease. After 19 starts and six grace periods its slots still had two copies.
Found by the outside check of cdf07e0.

## Cause

The grace period ran only while a node was `Away`, and such a node is never reported gone.

## Fix

The state counts a node's rejoins since it was last `Up`. From the sixth it is flapping: it is no target, so its slots move away, and status says `NODES_FLAPPING`. It is a target again once it has caught up. No clock is involved.

## Cost

A node whose network fails six times during one catch-up has data moved, although each absence was short. The member's record has a new field.

## Test

`a_node_that_keeps_crashing_is_replaced_although_it_is_never_reported_gone`, `a_node_that_keeps_leaving_is_replaced_only_if_it_never_catches_up`

## Attack

The fix was read for siblings and races, and its tests were run again. Nothing was found.

## It came back with the page store

That store grows its file as soon as it opens, so a drive that refuses this ends the process after about 50 ms. By then it has sent heartbeats, and mostly no rejoin.
The voters took any process's heartbeats for the node's. With a lease of 5 s, one node stayed `Up` through 11 such starts, and rejoined too seldom to count as flapping.

A voter now counts only the heartbeats of the process that last rejoined, and of the one after it. A node whose later processes never rejoin is reported gone, and its grace period runs.
None of those processes can be serving, so no lease is cut short. Each rejoin that does get through ends the absence, and counts towards flapping.

Counting only the process that rejoined, as for gateways, is simpler. We did not try it: after a blackout the voters would accuse every node that waits for their quorum, and the leader could report those gone just ahead of their rejoins.

Test: `a_node_whose_processes_keep_dying_before_they_rejoin_is_reported_gone`.

## A node that seldom rejoins

Each rejoin that got through began the grace period anew, and only the sixth made the node flapping. With a lease of 5 s and a grace of 10 s, the node above lost its slots after 52 s and 83 s, and in two more runs not within 60 s.

A rejoin after an absence of half a grace period now counts twice. Such a node is therefore absent for at most three grace periods before it is flapping, where it was six.

We first let the grace run on until the node had caught up. That brought back [an earlier bug](two-short-reboots-move-data.md), whose test failed.

Test: `a_node_that_seldom_rejoins_and_never_catches_up_is_replaced_within_two_grace_periods`.

## A node whose network keeps failing

A review of the stated limits listed the cost above as a broken promise. In a story, six absences of a few seconds opened a move.

The leader now spares a flapping drive for one grace period from when it first saw it behind, if its store has stayed open since. A crash or a drive's failure opens the store anew, so those are replaced as soon as before.
Counting rejoins differently would have changed what an old event does.

The cost is that such a node's slots can have two copies for that long. A node that has still not caught up by then loses its slots, or they could stay at two copies for ever.
A leader that was elected after the sixth rejoin at first gave no grace, which still broke the promise. It now gives a whole one. So leaders that change more often than that put the move off, for as long as the store stays open.
`such_a_node_keeps_its_slots_for_the_grace_period_under_a_new_leader_too` shows that.

Test: `a_node_whose_network_keeps_failing_during_its_catch_up_keeps_its_slots_for_the_grace_period`, which fails without the fix.

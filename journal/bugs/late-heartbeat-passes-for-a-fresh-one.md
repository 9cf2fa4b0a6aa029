# A heartbeat that was held up passed for a fresh one, so `paddock wait` succeeded with two copies

## How it showed

In the check of the promises, after [the fix for `wait`](wait-passes-with-two-copies.md). A gateway was cut off from a zone, wrote, and was killed, and the network healed. `wait` succeeded in well under a lease,
while writes had two copies. That happened in 7 of 120 runs with one seed, on a loaded machine. Their event logs showed the gateway as running, and never reported gone.

## Cause

`wait` needs a report from each running gateway that is younger than the call, and the leader dated a report by its arrival. So it must have heard the dead gateway after the call began.
A dead process's kernel goes on sending what its sockets hold, which explains that; we did not capture the packets.

## Fix

Each reply to a heartbeat carries the voter's clock. The next heartbeat echoes that, and says how long ago the reply came. The voter so knows the earliest time at which the heartbeat can have been sent, and dates the report by that.
A heartbeat that echoes nothing of the voter's process counts as two leases old. `maintenance begin` uses the same dates. Failure detection still goes by arrival.

## Cost

Heartbeats and their replies are about 15 bytes longer. A report counts as older by one round trip, and a process's first report to a voter does not count for a wait.

## Test

*sim* `a_heartbeat_that_arrives_after_its_gateway_has_died_does_not_pass_for_a_fresh_one`, and `an_old_heartbeat_does_not_pass_for_a_fresh_one_at_a_node_that_has_just_started`. Each fails without its part of the fix.
The case that showed the bug held in 160 of 160 runs with the first form of the fix, and in 120 of 120 with the last.

## Attack

Someone else read the first form, which added the time on the way to a report's age. That made a delivered hint look too old, and hid the slowest links from the gaps between epochs, so the two are now kept apart.
The reader also found no margin for clocks' rates, and an older fault: a node that had just started took no report for older than its own uptime. Both are mended.

A third person read the second form. The arithmetic holds: a sender or a voter whose clock stands still only makes a report older, an echo of another process counts for nothing, and the time of a reply's arrival is read after the reply.
But [three other kinds of old report](old-report-passes-for-a-fresh-one.md) passed for fresh ones, which is fixed.
That left a heartbeat with no echo that is on its way for over two leases, while other voters keep its sender from being reported gone. Nothing can date that one, so now no wait ends on it (`no_wait_ends_on_a_heartbeat_that_cannot_be_dated`).
The cost is that a wait hangs beside a link to the leader that works only one way, as it does beside one that does not work at all: for the grace period if the sender is a gateway with a disk, and for good if it is a node.

That last change was checked by reading only. Every sum that takes the undated report's time saturates or is capped first, and a wait goes on with the sender's first dated heartbeat.

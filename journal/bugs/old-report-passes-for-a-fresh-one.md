# `paddock wait` took three more kinds of report for proof of writes that they knew nothing of

## How it showed

By reading [the dating of heartbeats](late-heartbeat-passes-for-a-fresh-one.md), and then in the cores' tests.

1. A node or gateway was killed and started again. Its new process sent heartbeats before it had rejoined or said hello. The state still had it as running, with no hints lost and its drive unchecked.
2. A gateway's heartbeats took two leases to reach the leader, and kept arriving.
3. The liveness thread was held up between gathering a report and sending it.

Found by an attack on [another fix](late-heartbeat-passes-for-a-fresh-one.md).

## Cause

1. A report was filed under its sender's name, and not its process.
2. A gateway's silence was capped at two leases, but it counted as unheard only if nothing had arrived for that long.
3. The echo dated the heartbeat, and not the report in it.

## Fix

1. The leader passes on no report from another process than the one that its state counts as running.
2. The time since a report's arrival and its time on the way each have that cap, and a gateway beyond either counts as unheard.
3. The echo also says how old the report was.

## Cost

A heartbeat is a few bytes longer. Status lacks the space of a node that has restarted and not yet rejoined. A gateway that lies about its times can hold a wait up for six leases, where it was two.

## Test

`a_process_that_has_yet_to_register_does_not_report_for_the_one_before`, `wait_never_takes_a_report_from_before_it_began_however_slow_the_link_of_a_gateway_with_a_disk`
and `a_report_is_no_younger_than_when_it_was_gathered`.

## Attack

Someone else read every caller of the voters' reports. Only a leader leaves out those of another process, on the grounds that nobody takes the others for proof. `wait` needs a leader, and so does `maintenance begin` unless it is forced.
But the wait between the waves of a `roll` did not. A status says that it has a quorum if a barrier was committed, and the leader can step down just after that, while every voter still says that it votes.
That wait now needs a leader too: `a_status_that_no_leader_has_reported_does_not_show_three_copies`. The race itself was not staged. The wait at the end of a `scrub` and `maintenance begin --force` can still go by such a report, and neither promises three copies.

The arithmetic of the second and third fixes was read, and nothing was found.

A trial ran eight rolls of six real nodes under load, and cut the leader off every few seconds. All ended, and no wave began while a node of another zone was down. Nothing shows that the race itself occurred.

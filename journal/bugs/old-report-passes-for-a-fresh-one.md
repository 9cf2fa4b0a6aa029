# `paddock wait` took three more kinds of report for proof of writes that they knew nothing of

## How it showed

By reading [the dating of heartbeats](late-heartbeat-passes-for-a-fresh-one.md), and then in the cores' tests.

1. A node or gateway was killed and started again. Its new process sent heartbeats before it had rejoined or said hello. The state still had it as running, with no hints lost and its drive unchecked.
2. A gateway's heartbeats took two leases to reach the leader, and kept arriving.
3. The liveness thread was held up between gathering a report and sending it.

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

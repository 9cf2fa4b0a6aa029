# `replace-drive` refused a node that had only just died

## How it showed

Under load, the audit stopped or killed a node and replaced its drive at once. The command said that the gateway's writes did not reach every node, and pointed to `--force`, which skips every check.

## Cause

[The check before maintenance](maintenance-ignores-a-replica-that-is-behind.md) brought it in, in two ways. It gives a gateway one lease to deliver its hints. Those for the dead node are dropped only
when that is reported gone, which takes a little more than a lease. And if the stopped node's last report said that it was behind, that counted against the gateway for as long as the node was away.

## Fix

`replace-drive` repeats its request for a reservation for up to 15 s while the only objection is a replica that is behind. Only the reports of present nodes count.

## Cost

A refusal for that reason takes 15 s or a little more.

## Test

`the_drive_of_a_node_that_has_only_just_died_is_replaced_although_it_has_missed_writes` and `the_last_report_of_a_node_that_has_stopped_is_held_against_no_gateway`;
*audit* `every_drive_is_replaced` and `stores_on_whole_devices`.

## Attack

The first test fails without the repeats. By reading: the list of nodes is not fetched again between them, but the reservation itself is refused if a node of another zone has left or begun to rebuild meanwhile.
Each repeat waits for new heartbeats, so the loop does not spin. Nothing was found.

# `replace-drive` does not check the other copies

## How it showed

On a stopped node it promised two copies while another replica was `Out`, and the result was `DATA_LOST`. Without an admin credential it checked nothing at all.
Found by the outside check of cdf07e0.

## Cause

The only check was the reservation that it made before stopping a running service.

## Fix

It always checks that every node of the other zones is up and whole, before it asks and again afterwards, under a reservation. Where that fails or cannot be done, it needs `--force`.

## Cost

A host with no admin credential needs `--force`. The check is by zone, so a node that shares no slot can refuse it too.

## Test

`a_stopped_node_s_drive_is_not_replaced_while_another_copy_is_missing_or_nothing_can_be_checked`

## Attack

On a node that the operator had reserved, the heartbeats were not checked, so its drive was replaced while another replica was missing writes. The reservation is now renewed, with the same check. Test:
`a_reserved_node_s_drive_is_not_replaced_while_another_replica_misses_writes`.

# An export that was waiting when a loss was accepted put zeroes into its backup

## How it showed

Found by a trial of the operator's tools, on real processes. A snapshot was taken while some slots were lost, and its export waited for the reconciliation. After `accept-loss` the export went on and reported success. Four of 16 written blocks were zeroes in its file.

## Cause

The export opened the snapshot only after the wait. An accepted loss cuts off only those who have it open.

## Fix

The export opens the snapshot first, and reads through that connection.

## Cost

An export that waits now fails if its gateway stops. It counts among the snapshots that its host has open.

## Test

*cluster* `an_export_that_waits_for_its_snapshot_s_comparison_fails_if_a_loss_is_accepted`

## Attack

A second trial's five waiting exports all failed after the loss, with gateways paused, restarted or evicted. 553 rounds of export and apply through 138 faults matched a model.

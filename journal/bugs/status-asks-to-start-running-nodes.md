# After two lost drives, status said to start nodes, although none was absent

## How it showed

`DATA_LOST` and `DISKS_STALLED` both advised starting nodes, and neither named the nodes that had lost their data.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

Each code had one fixed next step.

## Fix

`DATA_LOST` names the nodes. Its next step, and those of `DISKS_STALLED` and `DRIVES_UNVERIFIED`, depend on whether a replica is absent.

## Cost

None.

## Test

`after_two_lost_drives_status_names_them_and_asks_to_start_no_node`.

## Attack

The test fails when `DISKS_STALLED` has its fixed next step again.

## The same advice about voters

An admin without a node's credential was told to start the silent voters, even if all of them ran and awaited `force-quorum`. A review of the journal listed that. The refusal now depends on whether any is silent.
The test is `an_admin_without_a_node_s_credential_is_not_told_to_start_voters_that_run`.

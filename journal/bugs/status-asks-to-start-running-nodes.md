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

# In a full cluster, removing a snapshot can free nothing

## How it showed

Overwrites that worked before can then get `ENOSPC`.

## Cause

The newer layer is copied into the older one and deleted only at the end, so its blocks need space twice.

## What was tried

Nothing yet. Each object of the source should be freed as soon as its copy is safe.

## Cost

None yet.

## Test

`removing_a_snapshot_frees_its_space_in_a_full_cluster`, which is expected to fail.

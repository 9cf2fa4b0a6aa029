# Damage that a gateway forged on its own disk hid the lost blocks of others

## How it showed

In the simulator, a block of one disk was damaged on all replicas, and listed as lost. A broken-into host then wrote over 64 blocks of its own disk as damaged.
The first disk's block was no longer listed.

## Cause

A node lists at most 64 damaged blocks, and kept the first in the order of their slots.

## Fix

When the list is full, the disk that has the most entries loses one. A host would need damage on 64 disks, all on the same node, to push out another disk's last entry.

## Cost

None.

## Test

*sim* `damage_that_a_gateway_forges_on_its_own_disk_does_not_hide_another_disk_s_lost_block`

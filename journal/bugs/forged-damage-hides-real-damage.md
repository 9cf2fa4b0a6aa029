# Damage that a gateway forged on its own disk hid the lost blocks of others

## How it showed

In the simulator, a block of one disk was damaged on all replicas, and listed as lost. A broken-into host then wrote over 64 blocks of its own disk as damaged.
The first disk's block was no longer listed.
Suspected by the outside check of cdf07e0, and shown by an attack on [another fix](gateway-forges-damage-and-blocks-wait.md).

## Cause

A node lists at most 64 damaged blocks, and kept the first in the order of their slots.

## Fix

When the list is full, the host that has the most entries loses one, of the disk that has most.

## Cost

Each disk's record has one more id.

## Test

*sim* `damage_that_a_gateway_forges_on_its_own_disk_does_not_hide_another_disk_s_lost_block`

## Attack

The first fix shared the list among disks, and a host often has 64 of those. In the simulator, one forged block on each hid another host's lost block. Hence the share for each host
(*sim* `damage_that_a_host_forges_on_each_of_its_many_disks_does_not_hide_another_host_s_lost_block`).

A host that forged damage on 64 free disks, and released them, hid that of a disk which an operator had detached. Detached disks now have a share of their own
(*sim* `damage_that_a_host_forges_on_disks_that_it_releases_does_not_hide_a_detached_disk_s_lost_block`).

It could still hide that of a free disk, since all of those had one share. A disk now records the host that last attached it for a client, and counts against that host even once it is released
(*sim* `damage_that_a_host_forges_on_disks_that_it_releases_does_not_hide_a_free_disk_s_lost_block`). So a host can crowd out only the damage of disks that it was the last to open, and could as well have overwritten.

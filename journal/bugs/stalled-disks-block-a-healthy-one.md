# Stalled disks block a healthy one

## How it showed

The waiting requests of stalled disks filled a worker's 256 MiB. A healthy disk on that worker then hung at its first request of 2 MiB.
Found by the outside check of cdf07e0.

## Cause

While the worker's budget was exhausted, a request had to fit its disk's reserve of 2 MiB, and a larger one never did.

## Fix

A disk that holds less than its reserve may always have another request, of any size.

## Cost

A worker can exceed its budget by the reserve and one request for each disk, which is 34 MiB at most, where it was 2 MiB.

## Test

`stalled_disks_do_not_block_the_large_requests_of_a_healthy_one`

## Attack

The first fix required the disk to hold nothing, so small requests on a second connection could still starve a large one. That is fixed
(`small_requests_on_another_connection_do_not_starve_a_large_one_while_other_disks_are_stalled`).

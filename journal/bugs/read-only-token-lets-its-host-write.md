# A read-only token let its host write

## How it showed

It was a stated limit, which a review of the known bugs reopened. A gateway that served only a reader attached the disk, and the replicas take any write of an attached gateway.

## Cause

Reads of an unclean disk write their repairs, and nothing tells a repair from another write.

## Fix

A host that has only read-only tokens for a [private disk](project-s-disk-is-open-to-every-gateway.md) may not attach it. It reads under the disk's present generation, as a migration's destination does, and a node checks an unclean disk for it.
Any other host can open the disk by its name anyway, so its token gives it nothing.

Refusing its writes at the replicas would have hung an honest reader's repairs. Refusing such tokens would have made Cinder trust each host with every volume.

## Cost

On an unclean disk, such a reader can wait for the node's whole consistency check. It keeps no map of holes, so it asks the replicas for those too. Neither was timed.

## Test

*membership* `a_host_writes_a_private_disk_only_with_a_writer_s_token_and_keeps_no_right_after_its_last_token`, *cluster* `a_host_with_only_a_read_only_token_reads_a_private_disk_without_ever_attaching_it`.
The simulator makes no private disks.

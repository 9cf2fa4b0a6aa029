# A partition of a mapped disk passed for a drive

## How it showed

A review of the journal suspected the guard that keeps a node from formatting a mapped disk which has got a pulled drive's name. Reading it showed a gap: a node on `/dev/nvme1n1p1` would take the blank partition of such a disk.

## Cause

The guard read `device/model`, which a partition does not have.

## Fix

It reads the whole device's too. That costs nothing.

## Test

`a_mapped_disk_is_no_drive`, on a made-up `/sys`, and `neither_a_mapped_disk_nor_its_partition_becomes_a_drive`, under Linux's own NVMe driver.

# A snapshot can stay pending while its disk's gateway is reported gone but still serves

## How it showed

It takes a consistency check of over four leases.

## Cause

A node adopts the disk to take the snapshot, the owner takes it back for its guest, and each adoption begins the check again.

## What was tried

Nothing yet. The owner could seal the snapshot itself.

## Cost

None yet.

## Test

`a_snapshot_is_taken_although_its_disk_s_gateway_stays_reported_gone`, which is expected to fail.

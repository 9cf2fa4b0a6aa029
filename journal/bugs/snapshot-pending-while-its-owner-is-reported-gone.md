# A snapshot could stay pending while its disk's gateway was reported gone but still served

## How it showed

It took a consistency check of over four leases.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

A node attached the disk to take the snapshot, and the owner took it back for its guest. Four leases later the node did so again, and each time the check began anew.

## Fix

Once the owner has taken the disk back, the node probes it through the log, and keeps away for as long as it answers. The owner then checks the disk and seals the snapshot itself.

## Cost

Two entries every two leases for each such disk.

## Test

*sim* `a_snapshot_is_taken_although_its_disk_s_gateway_stays_reported_gone`

## Attack

By reading only: an answer to another gateway's probe also renews the node's wait, and an unanswered one lets it end. Nothing was found.

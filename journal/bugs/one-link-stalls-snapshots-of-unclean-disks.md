**Superseded by [culprits](../culprits.md).** What this file leaves open is no longer so.

# One broken link keeps a snapshot pending, if the disk's gateway has died

## How it showed

Found by an attack on [a sibling's fix](one-link-stalls-new-snapshots.md), on real processes. Two nodes could not reach each other, and both stayed `Up`. A gateway died with its guests.
`disk snapshot` then did not return for 4 of 12 disks. Status and `paddock wait` showed nothing. The snapshots were taken as soon as the link was mended, or a guest opened the disk.

## Cause

The disk is unclean, and its check must hear every replica that is present. With no guest, the check falls to the first replica of the disk's first slot, which keeps it even if it cannot reach another.

## Fix

The check writes under the disk's one attachment, so no second node can help with it. The log now records which nodes have [a broken link](../culprits.md), and a replica without one takes the attachment over.

## Cost

The snapshot waits until the link is judged, for about five leases.

## Test

`an_unclean_disk_gets_its_snapshot_although_two_of_its_replicas_cannot_reach_each_other`.

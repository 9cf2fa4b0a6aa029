# A deleted Kubernetes volume kept its nightly snapshots for good

## How it showed

An independent test of the drivers ran the guide's nightly job, and deleted a claim. All of its 96 MiB stayed after the trash's time, and only `disk snapshots` showed them.

## Cause

The driver kept every snapshot of a deleted volume, and `--keep` visits no removed disk.

## Fix

A new volume has a label until Kubernetes first takes a snapshot of it, or asks for one by its id, as it does to adopt it. While it has that label, its snapshots go to the trash with it.
A test of this fix lost a snapshot that the controller of 0.2.0 had taken during a rolling upgrade, since that leaves the label. A snapshot with the name that Kubernetes gives now keeps them all too.

## What remains

Other volumes keep all their snapshots. Going by the name `snapshot-` would destroy those that Kubernetes had adopted before the upgrade, of which the driver has no trace. A label for each snapshot was not tried.
A snapshot of a new volume that only a controller of 0.2.0 has adopted still goes with the volume.

## Test

`an_operator_s_snapshot_goes_with_its_volume_unless_kubernetes_has_adopted_it`, which has an expected failure for what remains.

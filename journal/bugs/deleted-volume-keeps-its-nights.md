# A deleted Kubernetes volume keeps its nightly snapshots for good (open)

## How it showed

An independent test of the drivers ran the guide's nightly job, and deleted a claim. All of its 96 MiB stayed after the trash's time, and only `disk snapshots` showed them.

## Cause

The driver kept every snapshot of a deleted volume, and `--keep` visits no removed disk.

## A fix that lost data

In 68d97a61, a new volume had a label until Kubernetes first took a snapshot of it, or asked for one by its id, as it does to adopt it. While it had that label, its snapshots went to the trash with it.
An independent test of that fix lost a snapshot that the controller of 0.2.0 had taken during a rolling upgrade, since that leaves the label. We then spared the names that Kubernetes gives, but a snapshot that the old controller had only adopted was still lost.

The label is gone again, and the driver deletes no snapshot unless Kubernetes asks for that. Lost data is worse than kept space.

## Why it stays open

Take two runs in which an operator snapshots a volume and Kubernetes deletes that. In one, Kubernetes has adopted the snapshot through an earlier controller, which only read. The cluster's state and the calls to this controller are the same in both.
The snapshot must stay in that run, so it stays in the other. Only Kubernetes's own objects differ, and the driver has no access to those.

## Test

`a_snapshot_that_the_driver_has_never_heard_of_outlives_its_volume` fails with the label. `a_snapshot_that_kubernetes_has_not_adopted_goes_with_its_volume` is expected to fail.

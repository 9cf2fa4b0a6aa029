# Replicas that are cut off serve and store I/O under a superseded epoch

## How it showed

A gateway and two replicas were cut off from the voters, which then began an epoch. The two went on storing and serving the guest's I/O under the old
epoch until their leases ended. No data was wrong: any quorum of a later epoch includes one of them, and makes it install that epoch first.

## Cause

A replica knows only the epochs that it has installed, and serves for as long as its lease runs. An epoch begins as soon as a majority of the voters has it.

## What was tried

No fix was built. The proposed one, to hold each epoch back until every node has confirmed it or lost its lease, was worked through in its three forms:

- **Nodes confirm, and go on serving the old epoch until they hear that the new one has begun.** Only epochs wait, but the bug stays: a node can be cut off just after it
  has confirmed. The test below is that case, since its replicas are heard all along.
- **Nodes stop serving the old epoch when they confirm.** That closes the bug. But if any one node of the cluster has just died, all the others have stopped and must wait for
  its lease to end. Every guest's I/O then waits for failure detection, which breaks promise 4.
- **An epoch is announced a lease ahead, and no lease for the old one is granted beyond that moment.** Guests pause only between that moment and the arrival of the epoch, but for
  a whole election if the leader fails just then. Every goodbye and rejoin takes a lease longer, and a slot that needs the rejoining node waits for that.

A node cannot tell a lost message from one that was never sent. So it either serves on, as now, or stops on a timer and makes its guests wait for the voters.
The third form is the one to try, if that pause is acceptable. What a control plane could see of this bug, a host that writes after `take-over`,
[is fixed](old-host-writes-after-take-over.md).

## Cost

None.

## Test

*sim* `replicas_that_have_not_heard_of_the_newest_epoch_acknowledge_no_write`, which is expected to fail.

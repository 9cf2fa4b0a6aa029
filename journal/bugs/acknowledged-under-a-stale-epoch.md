# Replicas that are cut off serve and store I/O under a superseded epoch

## How it showed

A gateway and two replicas were cut off from the voters, which then began an epoch. The two went on storing and serving the guest's I/O under the old
epoch until their leases ended. No data was wrong: any quorum of a later epoch includes one of them, and makes it install that epoch first.
Found by the outside check of cdf07e0.

## Cause

A replica knows only the epochs that it has installed, and serves for as long as its lease runs. An epoch begins as soon as a majority of the voters has it.

## Fix

The barrier below was built again, since its cost is now accepted. It differs in these points:

- **The leader waits only while the silent nodes are a quorum of some slot.** If they are dead, that slot has stalled anyway. So a zone, a wave, and a wave with stand-ins beside one more failure hold up nothing.
  A node whose departure is in the waiting epoch does not count.
- **The nodes confirm to the leader alone, in a roll call over the heartbeats' links.** A heartbeat would wake all eight voters, and make each copy its table. The control links do not reach from the leader to every node.
  A repeated call makes a node fetch the barrier, so a voter that hangs does not hold up its subscribers.
- **A node is waited for once.** The leader goes on calling it, and passes over it when it has left a barrier unconfirmed for a lease.
- **A wait of over an eighth of a lease ends with another barrier,** or the confirmations would be too old. That allowance doubles each time, so a slow cluster still gets its epochs.
  At first there was only one repeat. An independent test of the fix held that up too, cut two replicas off 2 s before the epoch, and got 120 stale writes.
- **A report that a node is gone is withdrawn if it lapses during the wait.** The node may have a new lease by then.

With real processes, two cut-off replicas stored 383 writes in the 4.4 s after the next epoch had begun. They now store none.

## What remains

- Replicas that are cut off after they have confirmed the barrier, and before they have the epoch, serve for a lease. That gap is milliseconds, or up to the allowance if other nodes are slow to confirm.
- Nodes that are too few for a quorum are not waited for, since any single failure would then hold up the epoch that calls off a levelling with that node. They may store a write of the old epoch, which is never acknowledged.
- A node that follows the log, but whose confirmations have not reached the leader for a lease, is passed over although it has a lease.
- The entry that begins an era after `force-quorum` has no barrier, and neither has any epoch before format 3.

**Closing the first gap makes one failure stall every guest.** Let the leader be paused in two runs, in the first just before the voters' acknowledgements of the epoch reach it, and in the second just after it has installed the epoch.
All other processes get the same messages in both. In the second the epoch has begun, so no quorum may serve the old one. In the first it is not committed, so none may serve the new one. So in both, all I/O waits for an election.
Nodes that stop as they confirm were built all the same, in 65c6c2a5, and taken out again.
`a_leader_that_hangs_between_a_barrier_and_its_epoch_stalls_no_guest` failed with them.

## The first attempt

**The proposed cure was built, measured and dropped, because guests wait for it.** It holds each epoch back until the nodes have confirmed that they follow the log, or have lost their leases. The patch had 64 lines:

- The leader finds, by a dry run, the waiting proposals that would make an epoch. It first logs a `Barrier`, and pushes that to everybody at once.
- A node that installs a barrier sends a heartbeat, which says how far its replica has come.
- The epoch is logged once too few nodes lack the barrier to form a quorum, or else a lease later. A node that lacks an entry gets no new lease, so theirs have ended by then.

Nodes serve the old epoch meanwhile. In one form the leader waits for any two nodes, and in the other only for two that share a slot. These are simulated times, with a lease of 5 s:

| | Without the cure | Any two nodes | Two that share a slot |
| --- | --- | --- | --- |
| An epoch in a healthy cluster | 0.5 ms | 13 ms | 13 ms |
| Two replicas are cut off before the barrier | acknowledge the write | do not | do not |
| They are cut off after it, 1 to 12 ms after the command | acknowledge it | acknowledge it | acknowledge it |
| A write needs a node that is rejoining, and two nodes have just died, one of them in its slot | 8 ms | 5.3 s | 5.3 s |
| A write waits for a removed snapshot's layer to be reopened, and two nodes of other slots have just died | 21 ms | 5.3 s | 5.3 s |

So the cure narrows the bug from a lease to a few milliseconds, and does not end it. And not only epochs wait: in the last two rows a guest waits for failure detection, although two of its replicas can be reached. That breaks
promise 4. The second form helps only in a cluster with very few slots: after one disk of 1 GiB, the two dead nodes shared one. Exempting the epochs that guests wait for would exempt every rejoin, and so leave the bug.

**No cure spares the guests.** Take a slot with replicas A, B and C, and a gateway that reaches A and B. From some moment on, no message passes between those three and the other nodes.

1. In one run nothing else happens. A and B must go on serving. Otherwise guests would stop at every election, and whenever a heartbeat is late.
2. In the other, the voters have an epoch to begin. A and B get exactly the same messages, so they serve here too, for as long as in the first run.

The epoch must therefore wait for that long, and with it any guest that needs it. Having nodes stop when they confirm closes the last milliseconds, but then every guest of the cluster waits whenever two nodes have just died.
Announcing each epoch a lease ahead makes every rejoin wait for a lease. The choice is between a stale epoch that changes no answer and guests that wait, and Paddock then kept the first.

What a control plane could see of this bug, a host that writes after `take-over`, [is fixed](old-host-writes-after-take-over.md).

## Cost

Each epoch takes one more entry, and a round trip from the leader to every node. That was not measured above nine nodes. Two messages need format 3.
When two replicas of a slot fall silent together, no epoch begins for a lease. A write that needs a rejoin just then took 5.1 s in the simulator.

## Test

The stories in `stale_epochs.rs`. `replicas_that_have_not_heard_of_the_newest_epoch_acknowledge_no_write` shows the fix, and `replicas_that_are_cut_off_between_a_barrier_and_its_epoch_acknowledge_no_write` is expected to fail.

## Attack

The outside script for this bug now reports that nothing was served, but the bug is still there. The script counts a write only once it has read it back, and it cuts the replicas off just after the disk is attached.
A node's first read of such a disk now [waits for the voters](reverted-host-serves-older-data.md), so that read is never answered. With one read and a pause before the cut, two replicas stored 407 writes and served
as many reads under the old epoch, for 4.8 s.

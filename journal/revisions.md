**Superseded in part by [revert checks](revert-checks.md).** From format 4 on, a read waits for such a check in place of a heartbeat.

# Revisions

## The problem

Removing a snapshot, a coalesce, a flattening and a growth each made an epoch, which restarts all I/O in the cluster. Epochs are spaced out, so the commands waited too.
And a read after any change of its disk's layers waited for a heartbeat, of which a busy node sent one in 156 ms.

## Which requests name a revision

The prototype gave one to every request. But a write names no layer, and a read of a disk shows the same before and after a coalesce. Refusing those would only stall the guest.
So a write names none, and a read of a disk only the last flattening or accepted loss. A resync's query needs none either: its sender installs the answer's position first, and then sees for itself whether the disk was revised.
A growth needs no revision at all, since a replica already holds a request beyond the end that it knows.

We also considered a revision for each layer, which would spare an export of the newest snapshot one restart when the oldest is removed. Resyncs need one for the disk anyway. Reads [have since got one](bugs/removals-starve-a-clone.md).

Random seeds pass without the replica's check, so `revisions.rs` has a story for each half of it.

## The wait for a heartbeat

That wait keeps a host that was reverted with its memory from answering a reader who is owed writes that it has forgotten. The old test was whether anything in the chain had changed. The new one asks what the reader is owed:

| Reader | Waits after |
| --- | --- |
| the attached gateway | its attachment, but no later snapshot: its own writes went over the link that the revert breaks |
| of a snapshot or a base | the seal of that snapshot, whatever id it has now |
| either | a flattening, an accepted loss, or the reconciliation of a layer that another host could write |

A coalesce writes nothing, so nobody waits for it. A new snapshot's first reader and its reconciler must still wait. Our first try raised every node's allowance of early heartbeats in small clusters.
A test rightly failed: a flood of new links then cost the voters 33 times their usual traffic. Now only a heartbeat that follows new entries is cheaper.

# Two replicas that could not read a page of stamps need an operator, even if both pages come back

[The fill](../fill.md) has since cured all of this, and replaced the mechanism that is described below.

## How it showed

In the simulator. Two replicas of a slot each failed to read a table page for ten seconds. Both pages then became readable, and the slot stayed `DATA_LOST`. After `accept-loss` the data was whole.
Found by an attack on [another fix](unreadable-table-page-is-given-up.md).

## Cause

A rejoin reports such a slot like one that has lost stamps, and only a rebuild from two trusted copies ended that. Nor was the page tried again while the rebuild had no source.

## Fix

A process remembers each slot that it has reported only for unreadable pages, if its copy was trusted and verified until then. See `kept_copies.rs`. It forgets the slot once the store loses or gives up any stamp of it,
or stores stamps without data, and when the slot is assigned anew or a quorum is forced.

Such a copy has everything that its node ever acknowledged. So once its pages are back, its rebuild needs only what any catch-up needs: one trusted source. The other replica is then rebuilt as usual, even if its page stays unreadable.
A page is still given up only after both other replicas have read its blocks. A rebuild that lacks a source keeps trying its pages.

## What remains

Neither the store nor the log records that nothing was given up. So the operator is still needed if both processes have restarted since, or found their pages at their start, and if no replica is trusted at all.
Closing that needs a record in the store, and a proof of the drive at each rejoin in between. That was not built: `accept-loss` loses nothing here.

## Cost

None.

## Test

`two_replicas_whose_stamps_can_be_read_again_need_no_operator` and the stories after it. The one with `although_both_were_restarted` is expected to fail.

## Attack

By reading only, and nothing was found.

- **A copy that is kept although it has lost something.** Corrupt stamps and forfeited slots are forgotten before the rejoin that reports them is recorded, and a new loss ends the running resync. Both ways of giving stamps up forget the slot first.
- **An entry that outlives its rebuild.** It stays, but the cluster distrusts a copy of a running process only for a loss that the process reports, after a forced quorum, or with a new assignment. Each ends the entry or no longer matches it.
  A process that another has replaced never rejoins.
- **A write that the one source lacks.** The kept copy shared it, or else the source has lost it and is unverified. The source then still waits for its own verifier, as beside any catch-up.
- **Pruning beside a rebuild,** which came later. While two replicas are untrusted no copy reaches a quorum, so nothing is pruned. With one, the kept copy can miss only blocks that both others have.

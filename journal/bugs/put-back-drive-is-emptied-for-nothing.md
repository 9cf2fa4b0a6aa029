# A drive that was put back deleted last good copies although it could have no orphan write

[The fill](../fill.md) has since cured all of this, and replaced the mechanism that is described below.

## How it showed

Two known issues, both found by trials: a replaced drive deleted its good copy of a block [whose damage nobody had found](drive-that-is-put-back-spreads-an-orphan.md#cost), and of those that [did not fit one list](put-back-drive-beside-a-stale-replica.md#what-remains).
It turned out that neither needed a gateway's crash.

## Cause

The drive emptied its slots in case a write on it had been ruled out while it was gone. The state did not say whether any had been.

## Fix

Each disk records the epoch in which its last consistency check, reconciliation or inspection ended. The drive keeps a slot if all of these hold:

- Every disk of the slot is clean, has no background job, and was last compared before the epoch that the drive has recorded.
- No loss was accepted in the slot since that epoch, and no quorum was ever forced.
- The drive was last used before any superseded drive came back to this node. Otherwise it may have kept an orphan write then, and recorded a later epoch.

**Why no write comes back.** Only those comparisons, the reads of an unclean disk and an accepted loss conclude from a replica's lack of a write that it never happened. Each earlier one saw this drive, and there was no later one.
So the drive is like that of a node that has been away, and the next comparison sees whatever only it has. It is still untrusted and rebuilt, for the writes that it lacks.

## What remains

If one of the conditions fails, the slot is emptied as before, and both losses remain. One nightly snapshot of any disk in the slot is enough.

To keep the good copies there too, the drive would have to compare every block with both other replicas and drop single stamps, which [we have rejected](../fresh-seeds.md#wrong-answers).
Having it wait for a scrub of the others would not help with more blocks than a list holds, and would keep its node from serving for as long as either is absent. We did not build that.

## Cost

- The state has a new encoding, and a disk that has been checked takes a little more memory.
- A node that gets such a drive looks at the slots of every disk once.
- What a hostile host gave that drive alone in a disk's top layer comes back with it, as it would with a node that was away. That is within [the known issue](../../docs/security.md#limits) of such a host's own disk.

## Test

`a_replaced_drive_that_has_missed_no_check_keeps_the_last_good_copy_of_a_block_whose_damage_nobody_has_found`, `a_replaced_drive_that_has_missed_no_check_keeps_more_last_good_copies_than_one_list_holds`.

These show that the slot is still emptied, and each has a mutant: `a_replaced_drive_brings_no_orphan_write_back_even_while_another_replica_is_out`, `a_replaced_drive_brings_no_orphan_write_back_that_a_read_has_ruled_out_and_no_check_has_ended`,
`a_replaced_drive_brings_no_orphan_write_back_when_it_comes_back_a_second_time`, `a_drive_that_is_put_back_brings_no_other_data_into_a_snapshot_that_was_reconciled_without_it`.
Three earlier stories of an emptied slot [now have a take-over](../changed-tests/lost-blocks.md#after-a-drive-that-has-missed-no-check-began-to-keep-its-slots), so that the drive still empties it.

## Attack

On real processes a trial put drives with orphan writes back 30 times, among random gateway crashes, snapshots, roll-backs, drains and losses of power, and once each after an accepted loss and a forced quorum. No read was stale, and no write came back after a read had gone without it, also when the rebuild was held up.
But at dcecb09d a snapshot or a check from *before* the drive left still emptied the slot and cost its good copies, unless some node had left or rejoined in between: only then does a drive record an epoch. That is [fixed for a drive that was stopped cleanly](check-that-saw-the-drive-empties-it.md).

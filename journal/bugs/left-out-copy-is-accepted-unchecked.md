# With damage on both other replicas, a hidden block replaced a snapshot's

## How it showed

In a story. A gateway gave one replica other data under the same stamp, and that replica was [left out](snapshot-cannot-be-read-while-a-replica-is-away.md). The block was then damaged on both others.
After the inspection, a clone read the gateway's other data.
Found by an attack on [another fix](snapshot-cannot-be-read-while-a-replica-is-away.md).

## Cause

The inspection had nothing to compare the copy with, and accepted it, because after an honest gateway it is the last good one.

## Fix

A damaged copy keeps its checksum. The inspection sends such blocks to the other replicas, which say whether they stored other data under those stamps. If so, the damage outranks the copy, and reads get `EIO`.
A coalesce that [fetches a block from that replica](coalesce-and-inspection-wait-for-each-other.md) checks it in the same way.

A replica that is rebuilt or backfilled gets a damaged stamp without its checksum, so the hole stayed open if both damaged drives were replaced before the inspection. Checksums cannot travel, since each store keys its own.
Instead the honest case no longer gets that far, and what does get there is not shown:

1. **A damaged replica repairs itself from the one that is left out,** if its own checksum confirms the data.
2. **It shows its damage to a rebuild or a backfill only after it has tried that.** So an honest copy has been used before the last checksum is gone.
3. **Once neither replica that was reconciled is left, a copy that nobody confirms [waits for the operator](unconfirmed-last-copy-is-destroyed.md).** While one is left and has no checksum, the block had no data at the reconciliation,
   so the copy contradicts no read. It is then accepted, by the inspection and by that replica's repair.
4. **After an accepted loss of the slot's data the copy is accepted too.** The snapshot then counts as having lost data. A slot in which only the left-out replica has more than stamps now counts as such a loss.

Making the rebuild wait for the inspection was rejected on paper. A disk's layers are inspected one at a time, so two replicas that are left out of different layers could wait for each other.

## Cost

A new request between nodes, and a new operation of the store. An inspection sends those blocks over the network once more to each replica, and also the blocks that a coalesce has pruned meanwhile.
An epoch for each such layer in the state. A resync now compares stamps with a replica that is left out.

A rebuild or a backfill that meets damage in such a layer waits until its source has resynced the slot from the left-out replica, and so for space if that source is too full to catch up.
If the left-out drive could not read its copy at that time either, and both others are then replaced, that copy waits for the operator although it may be good.

## Test

*sim* `a_left_out_replica_s_other_data_does_not_replace_a_block_that_is_damaged_on_both_others`, `a_left_out_replica_s_other_data_does_not_replace_a_block_of_which_only_stamps_are_left`,
`a_repair_does_not_take_a_left_out_replica_s_other_data` and `a_read_waits_for_the_only_good_copy_although_its_replica_is_left_out`. That honest data is kept:
`a_left_out_replica_s_good_copy_outlasts_the_replacement_of_both_damaged_drives`, `a_left_out_replica_s_good_copy_is_kept_if_the_only_other_one_was_damaged_before_the_reconciliation` and
`a_left_out_replica_s_data_is_kept_if_the_operator_accepts_a_loss_that_leaves_only_stamps_beside_it`. Each has a mutant.

## Attack

The first fix checked only the case in which the other replicas are damaged. With the damage on the hiding replica instead, [the hidden data came back later](unreadable-copy-escapes-comparison.md). That is fixed.
The four rules above are that attacker's own. A first version of them lacked the second, and lost an honest block in a story when one answer to a repair was lost.

A later attack staged two faults of these rules, both fixed. The third rule [destroyed an honest last copy](unconfirmed-last-copy-is-destroyed.md). The fourth took every drive for one of stamps alone [after a forced quorum](forced-quorum-passes-for-a-loss-of-data.md).
The wait of the second rule was read for hangs, and none was found: a replica that counts is always shown the damage, so no two repairs wait for each other.

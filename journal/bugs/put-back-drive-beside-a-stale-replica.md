# A drive that is put back deletes the last good copy beside a stale replica

[The fill](../fill.md) has since cured all of this, and replaced the mechanism that is described below.

## How it showed

C missed a write, B's copy rotted, and A's drive, with the only good copy, was replaced. The old drive was put back before C had copied the damaged stamp. It emptied the slot and saved nothing.
Found by an attack on [an earlier fix](drive-that-is-put-back-spreads-an-orphan.md). The same loss showed where C was untrusted when the drive came back.

## Cause

A running replica that did not list the block as damaged was taken to have a good copy. C had only older data.

## Fix

The drive saves every version that another replica lists as damaged, whatever the third lists.

## What remains

A trial found that the drive saves only the 64 listed blocks, if more are damaged and the stale replica has yet to list any. The rest are deleted. On real processes that lasted under 25 s, and a `paddock scrub` closes the gap.
It no longer happens to a drive that [has missed no check](put-back-drive-is-emptied-for-nothing.md).

We tried keeping the slot whenever one list is full. That saved the blocks, but a drive that was put back beside one failing drive then spread its orphan write, and a read was wrong with no error.
The node cannot tell the two cases apart before it has heard both replicas, so we kept the error and not the wrong answer.
`a_replaced_drive_brings_no_orphan_write_back_while_only_one_list_of_damage_is_full` failed with that change. `a_replaced_drive_keeps_more_last_good_copies_than_one_list_holds_beside_a_replica_that_missed_them` is expected to fail without it.

## Cost

Nothing in the state tells a stale replica from a sound one, so one damaged copy now has the effects that two had:

- A drive that is put back while another replica is untrusted keeps the whole slot, and so [any orphan write](drive-that-is-put-back-spreads-an-orphan.md#what-remains). That widens a known issue. We take the loss of a confirmed write to be worse.
- The saved block was checked by its stamp alone, so a hostile gateway's other data could come back beside a good copy. In a snapshot [it is now checked by its checksum](put-back-drive-changes-a-snapshot.md).

## Test

`a_replaced_drive_that_is_put_back_keeps_the_last_good_copy_beside_a_replica_that_missed_the_write`, `a_drive_that_is_put_back_while_a_stale_replica_cannot_read_its_stamps_keeps_the_last_good_copy`.
`a_drive_that_is_put_back_beside_an_untrusted_and_a_damaged_replica_brings_no_orphan_write_with_it` is expected to fail.

## Attack

On real processes the drive now saved one block, or 60, beside a stale replica. The case of an untrusted replica was only read.
But at 97d92ebb it saved only 64 of 100, if it came back before the stale replica had listed them: one full list does not keep the slot. The trial reported that.

At dcecb09d a drive that had missed no check kept all 100 good copies while both other replicas were `Out`. The case of a stale replica was not run again.

# A drive that was put back spread an orphan write

[The fill](../fill.md) has since cured all of this, and replaced the mechanism that is described below.

## How it showed

A gateway died and left a write on one drive. That drive was replaced, the disk was checked, and a guest read the block without the write. Then the drive was put back, and the same guest read the write, with no error.
The work on [another fix](last-good-copy-is-given-up.md) foresaw the first of these ways, and all three were later staged in the simulator:

1. The other replicas listed damage in the slot.
2. Another replica was untrusted at the time, and became trusted again without an operator, since its drive could read its stamps again.
3. The others were unverified after a forced quorum, and `accept-loss` cut no guest off.

## Cause

Such a *superseded* drive empties its slots. In these cases it kept the whole slot, for a last copy that it might have, and a rebuild keeps the higher stamp.

## Fix

1. The lists of damage now carry stamps. The drive empties the slot, and writes back only the blocks that it has under such a stamp.
2. The state remembers the drive. When the other replica is trusted again, the drive is given the slot anew, and so empties it.
3. The others may really have lost a write that only this drive has, and nothing tells that from an orphan. So the slot counts as `DATA_LOST`, and `accept-loss` names its disks and cuts their clients off.

## What remains

The drive still keeps the whole slot if every other running replica has a full list, which takes 64 damaged blocks on each. A hostile host can fill the lists.
It also does in the second case, if another replica lists a damaged block of the slot then, [whatever the third lists](put-back-drive-beside-a-stale-replica.md#cost).

Keeping only the listed blocks there too would delete the last good copy of every block that did not fit, which is what the drive was put back for.
To keep both, a store would have to lower single stamps after hearing both other replicas, [which we have rejected](../fresh-seeds.md#wrong-answers), or the lists would need no bound.

## What was tried

**Do without the bound.** The drive always emptied the slot. But first it asked each replica with a full list for the stamps of all its objects, and saved those that were damaged there. That took about 60 lines.
The orphan stayed hidden, and all 65 lost blocks came back, also if the power was cut at any of 40 moments. So they did beside one full list and a stale replica. None of 57 stories about such drives failed.
But it deleted the last good copy of a block whose damage neither replica had found yet, which the drive now keeps: `a_replaced_drive_keeps_the_last_good_copy_of_unfound_damage_beside_full_lists` failed.
That is [a known loss](put-back-drive-is-emptied-for-nothing.md#what-remains) in one more case, and drives with full lists are the likeliest to have such damage. The attempt also holds every saved block in memory, with no bound.
We did not keep it, and ran no seeds with it.

This does not show that no cure exists. The others could read their data before they answer, which should find that damage. We did not build that.

**In the second case, empty the slot although a block is listed.** That takes one line, and the orphan stayed hidden. But the listed block's last good copy was deleted:
`a_drive_that_is_put_back_while_a_stale_replica_cannot_read_its_stamps_keeps_the_last_good_copy` failed. A running node would have to save single blocks, as one that rejoins does. We did not build that either.

## Cost

- New encodings of the list of damage and of the state.
- The drive no longer saves blocks whose damage nobody has found yet, [if it has missed a check](put-back-drive-is-emptied-for-nothing.md). Run `paddock scrub` before you put it back.
- Emptying the slot and writing the blocks back are two operations of the store. They are submitted together, and a story that cuts the power then loses nothing. But a store that split them over two commits could, so keep an image of the drive.
- In the third case guests are cut off, also if the drive had no orphan. That goes for an old copy of a drive too, beside one loss of power and with no forced quorum.
  The check of the promises met that, and it breaks V6, V7 and V23. We kept the fix, since the bug was a wrong answer with no error. `one_old_drive_beside_one_loss_of_power_cuts_no_guest_off` is expected to fail.

## Test

`a_replaced_drive_that_brings_back_the_last_good_copy_brings_no_orphan_write_with_it`, `an_orphan_write_on_a_replaced_drive_does_not_pass_for_the_last_good_copy`,
`a_replaced_drive_keeps_the_last_good_copy_although_it_loses_power_as_it_is_put_back`, `a_drive_that_is_put_back_while_another_cannot_read_its_stamps_brings_no_orphan_write_with_it`,
`a_replaced_drive_that_is_merged_after_a_forced_quorum_shows_its_orphan_write_to_no_running_guest`.
`a_replaced_drive_brings_no_orphan_write_back_although_the_lists_of_damage_are_full` is expected to fail.
So is `a_replaced_drive_that_is_put_back_keeps_the_last_good_copy_of_a_block_whose_damage_nobody_has_found`.

## Attack

A trial put such a drive back on real processes: with 63 lost blocks, under a removed snapshot, beside an absent, `Out` or emptied replica, and with a kill at each of its first writes. No orphan spread, except with full lists. The third case was only read.
But at 75304a6d the last good copy was deleted in two ways: when the drive failed a single read of it, which the fix had newly made fatal, and when one of the others was still stale rather than damaged. The second is [fixed](put-back-drive-beside-a-stale-replica.md).

At dcecb09d no orphan spread in four random runs on real processes with 414 unanswered writes, nor when the drive came back while both other replicas were `Out`. After a forced quorum the slot showed `DATA_LOST`, and the orphan stayed hidden after `accept-loss`.

# A drive that was put back was emptied for a comparison that it had taken part in

[The fill](../fill.md) has since cured all of this, and replaced the mechanism that is described below.

## How it showed

A trial took one snapshot, stopped a replica cleanly ten seconds later, and replaced its drive. Both other copies of eight blocks then rotted unnoticed. The old drive was put back and emptied the slot, and the blocks read as `EIO` for good.
The same happened after a gateway's crash that had been checked before the drive left.

## Cause

A drive [keeps a slot](put-back-drive-is-emptied-for-nothing.md) if each disk was last compared before the epoch that the drive has recorded. But it records one only when some node leaves or rejoins. So in a quiet cluster every comparison counted as missed.

## Fix

When a node rejoins with an empty drive, the state notes the last watermark of the former one, and the epoch in which it stopped serving. If that drive comes back as it was closed, it has missed no comparison that had ended when that epoch began.
The other conditions are unchanged.

**Why no further write comes back.** The drive was its node's own during each such comparison, and is as they left it: a drive is closed only once after a rejoin, and takes no write afterwards. A node that had only been away would bring back the same drive after the same comparisons, and keep it whole.
The old rule kept it too, if an unrelated node had restarted between the comparison and the stop. That restart changes no block. A later comparison, one that has not ended, or an unclean disk still empties the slot.

## What remains

A drive that was not stopped cleanly, or that is not the last to have been followed by an empty one, is still judged by the epoch that it has recorded. So a snapshot or a check costs its slot, unless some node left or rejoined between that and the drive's last use.

We built two cures, and kept neither:

- **Every store records the end of each comparison.** A loss of power just after the end still cost the slot, and a forced quorum that gave up the end of a check made slots count as lost.
- **Take the state's word for a drive that was not closed too,** and do not count a repeated end of a check. That cured the story, and passed the simulator's tests and 2,000 seeds. An earlier copy can then pass for the drive, which is harmless as long as
  its store has only raised its versions since. But by reading, that does not hold for a host that was reverted with its memory and never found out: an image from just before the revert could bring an unanswered write back.
  We did not stage that, and found no guard against it. It would be a silent wrong answer, where the present bug is an `EIO` that a scrub beforehand avoids.

## Cost

The state has a new encoding, with one more watermark and epoch for each node that has been wiped.

## Test

`a_replaced_drive_that_took_part_in_the_last_comparison_keeps_the_last_good_copy`. `a_replaced_drive_that_lost_power_after_the_last_comparison_keeps_the_last_good_copy` is expected to fail.

These show that the slot is still emptied, and each has a mutant: `a_drive_that_was_closed_before_a_reconciliation_brings_no_other_data_into_the_snapshot`, `an_earlier_drive_does_not_pass_for_the_one_that_took_part_in_a_reconciliation`.

## Attack

On real processes, a trial put cleanly stopped drives with orphan writes back 36 times, after stops that raced a check or a snapshot, followed an absence, or came beside broken links. None of about 35,000 block reads was stale, and no write came back after a read had gone without it. A drive that had returned for the check kept its last good copies, where the earlier program lost them; one that had not, or an earlier image of it, brought no orphan back and lost those copies, as described.

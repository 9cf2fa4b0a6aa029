# A read that stalled in its repair held up its disk's release

## How it showed

In the simulator. A read of an unclean disk had begun to write its repair when two replicas became unreachable. Its guest left, and the disk stayed attached until they were back.
The record does not say who found it.

## Cause

[Stalled reads were withdrawn](stalled-read-holds-up-a-release.md) only if they had written nothing. A required repair may land at any time, like a guest's write, so the disk was not quiesced.

## Fix

Where any other read is withdrawn, the gateway attaches the disk anew for this one. That is how it already ends a repair that has run out of space, so no event is new.
The old generation's repair is then an orphan write like a dead gateway's, and the disk is unclean until it has been checked. The read does not start again, and the disk is detached as usual.
The same frees a migration's source, also from a consistency check's repair.

Dropping the read within its generation was rejected: its repair could land after a later read of the block, or after the check.

## Cost

One more event. If another client of the host has the disk open, its I/O waits for that event, and the consistency check begins again.

## Test

`a_read_that_stalls_in_its_repair_does_not_keep_its_disk_attached_once_the_guest_has_gone`, with a mutant, and `a_read_that_stalls_in_its_repair_does_not_hold_up_the_switch_over`.

## Attack

The switch-over's test wrote the very block that was being repaired, which hides a late repair. Two stories were added, and found nothing: `a_repair_that_lands_after_a_switch_over_changes_no_answer`, and
`a_read_whose_repair_was_ended_for_a_switch_over_is_answered_if_that_is_called_off`. As first written, the second demanded the orphan write's data. Either answer is right, so it demands that the next read agrees.

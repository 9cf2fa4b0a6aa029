# A write waited for ever for a fill that did not fit

## How it showed

In seed 91090852, at 3bfb29a2. One holder was full, and the other had reserved the write's space. So had a third drive, whose seat was vacant.

## Cause

Two answers looked like a quorum, but the third drive counted for nothing until its fill ended. The write waited for that, since a reboot must cause no error. The fill had no space, and tried again for ever.
The gateway guessed whether a fill fits: it took every first try for one that does. And it never asked a drive again that had answered.

## Fix

The guess is deleted, and the drive says what it knows. It answers a reservation with `DoneBesideStuckFill` if its fill of that slot last failed for lack of space. A write does not wait for such a fill.
While only a handover could give it a quorum, the write asks the incoming drive again twice a second.

A plain refusal would have needed no new reply. But beside a stand-in the incoming drive can be part of a joint quorum, and overwrites would then fail.

## Cost

Until the cluster has format 3, drives do not send that reply, so such a write waits until its drive refuses it or has space.
`a_write_does_not_wait_for_a_fill_that_does_not_fit_before_format_3` is expected to fail.

## Test

`a_write_beside_a_full_replica_ends_although_a_drive_whose_fill_does_not_fit_has_reserved_its_space` replaces the pinned seed, which passed with this fix.
Our first story held all resyncs, and passed without the fix: the handover of the empty slots then came late, and its epoch made the write ask again.

## Attack

An independent test found that the fix made another write wait for ever: one that had needed no reservation, and which the deleted guess had covered. Writes now get the same reply, and ask again likewise.
`a_write_that_was_sent_ends_although_a_drive_whose_fill_does_not_fit_has_stored_it` shows that.

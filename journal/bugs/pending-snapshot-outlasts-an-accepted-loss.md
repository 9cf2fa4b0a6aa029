# A snapshot that was pending when a loss was accepted was taken afterwards

## How it showed

A trial of the operator's tools suspected it beside [the waiting export](waiting-export-outlasts-an-accepted-loss.md), and tests of the state confirmed it. The request stayed pending, so it would have succeeded with a snapshot that lacks what was lost. `accept-loss` did not name that snapshot.
`disk apply` could also ask for its last snapshot after a loss that had followed its last write.

## Cause

An accepted loss looked only at the snapshots that existed. And a diff needed to have its disk open only to begin.

## Fix

An accepted loss withdraws the pending snapshot of each disk that it names. A diff must still have its disk open to ask for its snapshot.

## Cost

Such a `disk snapshot` must be repeated. Such a `disk apply` leaves the disk unfinished, and so may one whose gateway stops just after its last write.

## Test

`a_snapshot_that_is_pending_when_a_loss_is_accepted_is_withdrawn`, `a_diff_that_was_written_before_a_loss_was_accepted_gets_no_snapshot_after_it`

## Attack

A second trial saw four pending snapshots withdrawn, and three applies fail after an accepted loss, as they should. Five whose gateway was killed or paused after the last write had the right data.
But `disk import` still succeeded, with zeroes in 4 of 16 blocks, if the loss was accepted while it read the zeroes at its image's end. It too must now still have its disk open to finish, at the same cost.
`an_import_that_was_written_before_a_loss_was_accepted_is_not_finished_after_it` fails without that. A third trial's 921 plain imports all succeeded, and four across an accepted loss all failed.

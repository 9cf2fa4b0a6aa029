# After one long pause of a replica, moves stay slow for four times as long

## How it showed

Seed 77001187 did not converge in time. A replica had hung for 30 s. For the next two minutes each step of a move waited for up to 3.7 s, although every answer was prompt.
Found by [a fresh seed](../fresh-seeds.md).

## Cause

The [overtaken round trip](epochs-starve-a-slow-resync.md) that a process reports grows only by steps, so that one pause is not taken for a queue. But it was kept for four times the pause, so that it could grow with the next very slow answer.

## Fix

The figure is reported for four times its own length. The last long round trip is remembered apart from it, so two in a row are still believed.

## Cost

None

## Test

`one_long_pause_does_not_slow_recovery_down_for_longer_than_its_figure_warrants`, `two_long_round_trips_in_a_row_are_believed_although_short_ones_come_between`

## Attack

**The fix let a very slow link starve again.** If long round trips overlapped, each replaced the last, so none ever followed another. With answers over 2 s apart the figure lapsed between them, and stayed at 200 ms.
Overlapping round trips now count as one, which ends with the first. Test: `long_round_trips_that_overlap_are_believed_although_each_figure_lapses_before_the_next_answer`.

# A rebuild that spanned a handover left a damaged stamp out, and older data was read

## How it showed

Found on real processes by a trial that attacked [another fix](damage-in-one-block-destroys-another.md#attack). It was there before that fix. During a move, the two replicas that stay acknowledged a write. It rotted on one, and the other got an empty drive.
That one's rebuild heard the outgoing replica, and after the handover the other two. Reads then returned the older data, where `EIO` was due.

## Cause

A rebuild copies a damaged stamp because its own lost drive may have had that write too. It counted itself among the replicas that it had not heard. Having heard three, it took none to be left.

## Fix

Only the slot's present replicas count as heard. A repair that has heard three others now also counts as having heard two.

## Cost

Such a rebuild copies the stamp of a corrupt write that was never answered, [as any other does](rebuild-copies-a-corrupt-orphan.md#what-remains).

## Test

`a_rebuild_that_spans_a_handover_copies_the_damaged_stamp_of_a_write_that_it_has_lost` fails without the fix, in the check of promises 1 and 4.

## Attack

The case now waits and then gives `EIO`, in three runs on real processes. A second trial's ten random rounds with moves and rot had no stale read among 10,240.

# A write got ENOSPC although its returning home drive had space

## How it showed

With [the window for the links](../link-window.md), the last piece of a long write began 25 ms after the others, and `a_write_that_finds_two_holders_full_waits_for_the_first_pass_of_a_home_drive_with_space` failed. Any second write would have met the same.

## Cause

By then the gateway knew that two holders were full, so the piece first asked to reserve space. The home drive's fill had not reached the object within a second, and it refused.
The gateway excused such a refusal only for a write that had already sent its data. For a reservation it took the fill to be stuck.

## Fix

Both are excused. A fill that really is stuck says so in its own answer.

## Test

That story, unchanged.

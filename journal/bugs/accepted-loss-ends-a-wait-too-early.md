# `accept-loss` ended a drive's wait for its verifier although it kept the copy

## How it showed

Found by fresh seed 510023904 of `late-rollbacks`. n3 and n5 acknowledged a write, and n5's drive lost it in a blackout. n1 and n5 went `Out`, and the operator gave them up.
Both returned later, and answered a read by themselves while n3 was being rebuilt. It returned zeroes, and wrote those back, although n3 still had the write.

## Cause

From the trace and from reading: `rebuild_from_what_is_left` ends every wait for a verifier in the slot. If no node can replace the two that are `Out`, the slot keeps their copies, and so n5 came back trusted.

## Fix

The waits end only where the slot can go on. One that keeps its copies keeps their waits too. [A later fix](accepted-loss-changes-a-slot-that-it-keeps.md) leaves such a slot alone altogether.

## Cost

A copy that returns to such a slot is unverified until it has heard its verifier, and may need a second `accept-loss` if that is gone.

## Test

The story `a_drive_that_has_lost_a_write_still_waits_for_the_other_copy_in_a_slot_that_an_acceptance_cannot_restart` reads the older data without the fix.
`an_accepted_loss_that_keeps_a_slot_s_copies_does_not_end_their_wait_for_a_verifier` replays the seed.

## Attack

A trial staged the case on nine real nodes. Without the fix an acknowledged write was lost in both runs. With it the read waited for the verifier, and was then right, in both. So it was if the verifier stayed up, one replica returned first, or replacements appeared.
With the verifier gone or wiped, a second `accept-loss` freed the slot, and the older data was read, which is a known issue.

Such a slot still recorded that its data was given up, which was [another bug](accepted-loss-changes-a-slot-that-it-keeps.md).

# An unanswered write appeared once the operator had given up a verifier

## How it showed

By reading, and then in a story. C lost power with an orphan write, and was [excluded](../exclusions.md). B's drive died, and `accept-loss` said that nothing was known to be lost. The guest went on, and read the orphan write that it had missed before.
Found by an attack on [another fix](reads-cause-a-bulk-catch-up.md).

## Cause

Every accepted loss ended the slot's exclusion, so that a last copy would count. But here the clients get no error, and the third replica is complete.

## Fix

Only a loss that leaves no trusted and verified copy beside the excluded one, or fewer than two trusted ones, ends an exclusion.

## Cost

An epoch in the state for each slot with an accepted loss.

## Test

`an_exclusion_outlasts_the_operator_s_giving_up_a_verifier`.

## Attack

The fix took it for a limit of promise 7 that the third replica's drive may have gone back unnoticed. But the excluded replica can be one of the two that acknowledged the write, and it is neither old nor given up. A story [read older data in that way](exclusion-rules-out-the-last-copy.md), which is fixed:
the exclusion outlasts the acceptance only if the third replica is verified.

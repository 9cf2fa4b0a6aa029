# An unanswered write appeared once the operator had given up a verifier

## How it showed

By reading, and then in a story. C lost power with an orphan write, and was [excluded](../exclusions.md). B's drive died, and `accept-loss` said that nothing was known to be lost. The guest went on, and read the orphan write that it had missed before.

## Cause

Every accepted loss ended the slot's exclusion, so that a last copy would count. But here the clients get no error, and the third replica is complete.

## Fix

Only a loss that leaves fewer than two trusted copies ends an exclusion.

## Cost

An epoch in the state for each slot with an accepted loss. If the third replica's drive has gone back unnoticed to before the check, the excluded copy does not make up for that.
Promise 7 has that limit already: one drive loses a write unnoticed, and the operator gives up the other.

## Test

`an_exclusion_outlasts_the_operator_s_giving_up_a_verifier`.

# A revoked node could make admins and gateways distrust every other node, for good

## How it showed

By reading, and then in its test. Asked who was revoked, it named all the others. One who had been away at its revocation saved that list, and then refused the honest nodes.
Found by an attack on [another fix](revoked-node-is-still-believed.md).

## Cause

Each answer was believed as it came.

## Fix

Answers are collected until two nodes agree, and only that is saved. What one node says alone is heeded until the next inquiry, unless that node is known to be revoked. If two nodes accuse each other and no third answers, neither is believed.

## Cost

If the first two answers differ, a third is awaited, within the same time limit.

## Test

`a_revoked_node_does_not_turn_an_admin_against_the_others`, `one_node_s_accusation_is_heeded_but_neither_saved_nor_kept_against_two_others` and `a_node_that_answers_at_two_addresses_does_not_agree_with_itself`.

## Attack

The first fix counted addresses. A revoked node that answered at two of them agreed with itself, before any honest node was heard. Witnesses are now told apart by their certificates.
The first fix also saved a lone accusation if no two honest nodes answered in time. Both were found by reading, and have the tests above.

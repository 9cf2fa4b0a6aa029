# A revoked node could make admins and gateways distrust every other node, for good

## How it showed

By reading, and then in its test. Asked who was revoked, it named all the others. One who had been away at its revocation saved that list, and then refused the honest nodes.

## Cause

Each answer was believed as it came.

## Fix

Answers are collected until two agree. If those tell of a new revocation, the other answers are ignored.

With fewer than two honest answers in time, nothing shows who lies, and all are believed. That is part of
[what remains of believing a revoked node](revoked-node-is-still-believed.md).

## Cost

If the first two answers differ, a third is awaited, within the same time limit.

## Test

`a_revoked_node_does_not_turn_an_admin_against_the_others`. Gateways use the same code, and have no test of their own.

# A node that was behind gave a revoked admin, or a withdrawn token, a new credential

## How it showed

A node that had just restarted, or was cut off, made a token for a revoked admin and admitted a withdrawn token. Both credentials worked for good. By reading, a voter
that was behind also passed a revoked node's commands to the leader.
Shown by the outside check of cdf07e0, and known in part before it.

## Cause

Tokens and enrolment went by the node's own view, and the leader trusted whatever a voter forwarded.

## Fix

The log decides both, and a renewal waits for a barrier. A voter says which revocation it knew when it forwards, and the leader ignores it if that is not the last.
A voter drops the proposals that it holds when it learns of a revocation.

## Cost

Tokens, joining and renewing need a quorum. The runbook for a lost quorum uses `credential issue` and `join node --credential` instead. A revocation delays the proposals
that are under way by one retry, which is up to 0.6 s. The message that forwards proposals has changed.

## Test

`a_node_that_is_behind_gives_nothing_to_a_revoked_admin_or_a_withdrawn_token` and `a_voter_that_is_behind_passes_on_nothing_from_a_node_that_has_been_revoked`.

## Attack

Dropping the queue also dropped the leader's own proposals, which [hid a node's death](revocation-hides-a-death.md). That is fixed. Reading found no way for a revoked node's proposal to pass a voter that is behind.

# A node that is behind lets a revoked admin use what needs no quorum

## How it showed

By reading: such a node shows its last known state, starts a scrub and takes `force-quorum` from an admin whose revocation it has not applied.

## Cause

Those requests exist for the time when there is no quorum, and without one a node cannot know what it has missed.

## What was tried

Everything else now passes through the log. No fix is possible for these while they are to work without a quorum.

## Cost

None.

## Test

`a_node_that_is_behind_refuses_a_revoked_admin_what_needs_no_quorum`, which is expected to fail.

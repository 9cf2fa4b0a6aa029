# A node that is behind lets a revoked admin use what needs no quorum

## How it showed

By reading: such a node shows its last known state, starts a scrub and takes `force-quorum` from an admin whose revocation it has not applied.

## Cause

Those requests exist for the time when there is no quorum, and without one a node cannot know what it has missed.

## What was tried

Everything else now passes through the log. `force-quorum` names its caller, and each voter that has applied the revocation ignores it. No fix is possible for the rest while it is to work without a quorum.

## Cost

The message that forces a quorum has changed.

## Test

`a_node_that_is_behind_refuses_a_revoked_admin_what_needs_no_quorum`, which is expected to fail, and `voters_that_know_of_a_revocation_let_its_subject_force_no_quorum`.

## Attack

The node that was behind passed `force-quorum` on to voters that knew better. They now check the caller.

# A node that died while a credential was revoked was never reported gone

## How it showed

By reading, and then in its test. The node stayed `Up` until another voter led, so its grace period never began.
Found by an attack on [another fix](node-that-is-behind-obeys-the-revoked.md).

## Cause

[A voter drops the proposals that it holds](node-that-is-behind-obeys-the-revoked.md) when it learns of a revocation. That included the leader's own, and the leader reports each death only once.

## Fix

The leader keeps its own proposals.

## Cost

None.

## Test

`a_node_that_dies_while_credentials_are_being_revoked_is_reported_gone`

## Attack

Only read, with no finding. The proposals that a revocation still drops all have a proposer that sends them again. A forwarded batch names the revocation after the queue was emptied, never before.

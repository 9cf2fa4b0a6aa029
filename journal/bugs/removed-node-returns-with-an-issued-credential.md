# A removed node comes back with a credential from `credential issue`

## How it showed

A node was given such a credential, and was not restarted. Later it was removed, its folder was emptied, and it was started. It joined without a token, and was given slots. Found by a trial of the operator's tools.

## Cause

A removal [recorded the highest serial](removed-node-comes-back.md) that the log knew for the name. The log learns of an issued one only at the node's next rejoin, and took it for a new token's.

## Fix

The removal draws a serial as a token does: the clock, or the log's next one if that is higher. No credential up to it brings the node back, and every later token is above it. `accept-loss --node` does the same.
The serial has a field of its own, so that a removal that is cancelled does not hide a new credential from the rule that revokes the earlier ones.

A credential that is issued after the command counts as new, and so does one from a host whose clock was further ahead than the time until the removal. Either takes the authority's key. `credential revoke node` shuts those out too.

## Cost

A token that was made before the removal, or before it was repeated, does not bring the node back. Two commands carry a clock, and a member's record has a new field.

## Test

`a_removed_node_stays_gone_with_a_credential_that_the_log_never_saw_and_returns_with_a_new_token`

## Attack

On real processes a removed node with an empty folder stayed out with a credential that was issued just before the removal, with one issued between a cancelled removal and a second, and with one from an earlier token.
It came back with a new token, or after `node undrain`. Wrong clocks were not tried.

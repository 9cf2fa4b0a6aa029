# A removed node joins again when its drive is emptied

## How it showed

Three nodes were removed "for good". The operator emptied their folders while systemd still restarted them. They joined as new nodes and were given data, and the disk stalled when the hosts were switched off.
Found by the outside check of cdf07e0.

## Cause

Another store was all that it took to count as a new node.

## Fix

A removed name is let in again only with a later credential than it last had, which takes a new token.

## Cost

An arrival and the member's record carry the credential's serial.

## Test

`a_removed_node_hands_over_everything_before_it_goes_and_stays_gone`

## Attack

A node whose key had been replaced since its last start had a later credential already, and came back. A removal now records the name's highest serial. Test:
`a_removed_node_stays_gone_although_its_key_was_replaced_since_it_last_started`.

So did one with a credential from `credential issue`. That is [fixed](removed-node-returns-with-an-issued-credential.md).

# A mistyped serial left a node's old key working

## How it showed

Found by a trial of the operator's tools, on real processes. A node's key was replaced while it ran, and the old one revoked with a serial that had lost a digit. The command said "revoked", and the old key still renewed itself.

## Cause

[The check of serials](mistyped-serial-reports-success.md) left nodes out, since a node's next credential revokes the earlier ones. But it does so only at the node's next start.

## Fix

The log records the serial with which a node joins or rejoins, and checks a node's revocation like any other.

## Cost

The state keeps eight bytes for each credential that a node has started with. Revoking through a serial that the log never saw, below one that it did, needs `--force`.

## Test

`a_mistyped_serial_is_refused_for_a_node_whose_key_was_replaced_while_it_runs`

## Attack

On real processes, a trial mistyped the serial in four ways for the first node, for one whose key was replaced twice, and for two with a credential from `credential issue`. None reported success while the old key worked, and the right serial shut only the old key out. For an issued credential that the node had never started with, the command that `credential replace` prints was refused until `--force` was added.

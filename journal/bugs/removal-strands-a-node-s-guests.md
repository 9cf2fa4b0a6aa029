# `node remove` ended the gateway of the node's own guests

## How it showed

An independent test of the operator's tools removed a node whose gateway served a VM. The command said nothing of it. The node exited once its data had moved, and the guest waited for good.

## Cause

The command looked only at the node's slots.

## Fix

The API refuses to remove a running node while it has a client or a token of some disk, or a reader of a snapshot. `--force` overrides that.
We also weighed letting the node run until its last client had gone. But `--wait` and `paddock wait` would then have waited for an idle VM, with no end.

## Cost

A script must move a node's VMs first. A node that has just died with VMs is refused until it is reported gone. `--preview` does not show the refusal.

## Test

`a_node_is_not_removed_while_its_gateway_serves_a_guest`

## What remains

An independent test of the fix started a VM on the node after the command, and that VM hung as before. The node's gateway would have to refuse new clients, tokens and migrations, or the node would have to stay. Neither was tried.
`a_node_that_is_being_removed_does_not_exit_under_a_guest_that_it_has_admitted_since` is expected to fail.

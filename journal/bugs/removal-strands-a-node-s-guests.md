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

## A VM that is started after the command

An independent test of the fix started a VM on the node after the command, and that VM hung as before. The node's gateway now refuses a new client that would reconnect, and says why. Earlier clients still reconnect, and copies still run.
A VM that opens its disk between the command's check and its event is still admitted, as with `--force`.

`a_node_that_is_being_removed_admits_no_new_guest_and_lets_an_earlier_one_reconnect`

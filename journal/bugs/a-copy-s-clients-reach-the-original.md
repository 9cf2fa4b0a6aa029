# The commands and the gateway of a rehearsal's copy work on the original

## How it showed

Outside testing copied two of three nodes as the guide says, with only new addresses in every file. `disk remove --purge` with the copy's `admin.toml` destroyed the original's disk. A write through the copied gateway landed in the original's disk.

## Cause

The copy's log has the original's addresses. Its nodes named those to admins and gateways, which also had them in their copied files. Both clusters have one id and one authority, and the original takes such clients from any address.

## Fix and cost

See [The contacts choose the history](../learned-addresses.md). The runners, the CSI driver and the Proxmox plugin use the same client as the commands. Cinder's driver sends the anchor itself.

## Test

`no_copy_of_a_gateway_and_any_of_three_nodes_changes_the_original` and its twin with five nodes copy every subset. Without the fix, the first subset failed with the copied gateway's hello in the original's log.
`the_commands_and_the_gateway_of_a_copy_never_reach_the_original` runs real processes. `test_a_copy_of_the_cluster_does_not_lead_the_driver_to_the_original` is for Cinder.

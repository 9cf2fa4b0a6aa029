# A gateway that has outlived its contacts never starts again

## How it showed

Every node was replaced in time, and status was clean. At its next restart a gateway knew only the nodes of the day on which it had joined, and its guests waited for good.

## Cause

A gateway has no log, and saved no addresses.

## Fix

It saves the voters' addresses whenever they change, and tries those beside its configured contacts. `replace-drive` now renews a node's contacts too, where it only filled an empty list.

## Cost

One small file beside the gateway's credential, or in its state folder.

## Test

`a_gateway_starts_again_after_all_the_nodes_of_its_configuration_were_replaced`

## Attack

Only read. A save that fails is logged, and is not tried again until the voters change or the gateway restarts.

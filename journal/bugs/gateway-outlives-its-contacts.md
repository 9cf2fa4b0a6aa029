# A gateway that has outlived its contacts never starts again

## How it showed

Every node was replaced in time, and status was clean. At its next restart a gateway knew only the nodes of the day on which it had joined, and its guests waited for good.
Found by the outside check of cdf07e0.

## Cause

A gateway has no log, and saved no addresses.

## Fix

It saves the voters' addresses whenever they change, and tries those beside its configured contacts. `replace-drive` now renews a node's contacts too, where it only filled an empty list.

## Cost

One small file beside the gateway's credential, or in its state folder.

## Test

`a_gateway_starts_again_after_all_the_nodes_of_its_configuration_were_replaced`

## Attack

By reading: a save that failed was not tried again until the voters changed. It now is, after a second and then less and less often
(`a_gateway_saves_the_voters_once_it_can_although_they_have_not_changed_since_it_could_not`).

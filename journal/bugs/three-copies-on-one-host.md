# Several copies lie on one host, and status says "three copies"

## How it showed

Three hosts ran three nodes each, with the default zone. Ten of 16 objects had two or three copies on one host, and its crash stalled the disk.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

Each node was a zone of its own by default.

## Fix

A node that names no zone joins the zone of the nodes at its IP address. If the operator names different zones for them, status says `HOST_SPANS_ZONES` and not "three copies".

## Cost

A trial cluster on one IP address must name its zones. Nodes of one host with different addresses are not recognised.

## Test

`the_nodes_of_one_host_share_a_zone_and_status_warns_if_they_are_told_not_to`

## Attack

The fix was read for siblings and races, and its tests were run again. Nothing was found.

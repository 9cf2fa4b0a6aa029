# A wave ignored the other nodes on its hosts

## How it showed

A tester ran a node of two pools on each host. `maintenance begin` approved a node although the other node of its host had one of only two copies. And it approved waves of two pools, in two zones, that each shared hosts with a third. Both reboots stalled guests.

## Cause

The check looked for absent and reserved nodes in the pools that share a host with the wave's pool. But it took only the named nodes for stopped.

## Fix

From format 5, the check adds the other pools' nodes on the wave's hosts to the wave. The third pool is then part of the second wave, and sees the first wave's reservation. Nodes of one pool on one address are not added, since a trial cluster may have all its nodes there.

## Cost

Only the named nodes are reserved, so only those get stand-ins beforehand. The others get theirs a second after they stop.

## Test

`waves_of_two_pools_do_not_stop_two_zones_of_a_third_that_shares_their_hosts`, `a_wave_is_refused_if_its_host_s_other_node_has_one_of_only_two_copies`

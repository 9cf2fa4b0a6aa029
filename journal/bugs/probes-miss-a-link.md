# Beyond twelve nodes, status and maintenance could miss a broken link

## How it showed

A review of the stated limits listed it. In a story with 30 nodes, an idle guest's gateway was cut off from one of its disk's replicas, and status never said so.

## Cause

Each host probed a fixed sample of twelve nodes, and those that were late with a request. An idle guest makes no request.

## Fix

The other replicas of a worker's disks take turns in the four remaining places of its probes. One that owes an answer stays watched, as before.

A link between two nodes was still missed if neither had the other in its sample. So each node also probes one further node in each round, and comes to all in turn.

## Cost

A worker with idle guests keeps the links that it would have if they were busy. It sends up to 16 probes in a round, and not 12. Nothing changes up to twelve nodes.
An idle link stays open for ten minutes, so a node keeps up to 240 more, by arithmetic.

## What remains

A turn comes round after 2.5 s for every four replicas, so a host with very many disks can take minutes to find such a link.

A node's turn comes round after 2.5 s for each node, which is 25 minutes at 600. No guest's request uses such a link, and [a levelling that needs it](wave-is-approved-before-its-stand-ins.md) holds up the wave.

## Test

`an_idle_guest_s_broken_link_is_named_whichever_of_many_nodes_it_leads_to` and `a_broken_link_between_any_two_of_many_nodes_is_named` fail without the fixes.

# Voters at new addresses never rejoined

## How it showed

Most voters were replaced at other addresses, as the runbook allows, or a stopped cluster was renumbered. Status showed a quorum, but the nodes stayed `Away` and every disk was stalled.
Found by the outside check of cdf07e0.

## Cause

A node announced its address only with its rejoin, which needs a lease. Heartbeats go to the addresses in the log, where most voters no longer were.

## Fix

A node whose address differs from the log's proposes the change at once, with no lease. Raft already works over the links that such nodes dial.

## Cost

One more epoch for a node that has moved, and a new event.

## Test

`a_cluster_comes_back_although_every_node_has_a_new_address`.

## Attack

Only read. A change of address names the rejoin that it follows, and a process that has been replaced proposes none. Renumbering with incomplete contacts was not staged.

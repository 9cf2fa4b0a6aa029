# A repeated detachment succeeded while the old host still wrote

## How it showed

Found by an independent test of the drivers. A node of Kubernetes was cut off with two of five storage nodes, and the controller was killed while it waited for the fence. The repeated call succeeded after 0.2 s, and 16 of 64 later writes of the old node were confirmed.

## Cause

A token leaves the list of attachments when its removal is logged, and only the request that removes it waited for the fence. A repeat found nothing to do.
The Cinder driver and `disk unmap`, which Proxmox uses, had the same shape. A repeated `disk remove --force` answered at once that the disk was gone.
`take-over`, `evict` and `attachment remove` always waited.

## Fix

Whoever finds no token removes `NIL_TOKEN`, which only waits until every fence so far holds. A forced removal waits before it says that there is no such disk.

Two other ways were considered. A new request of the API would fail on the old nodes of a rolling upgrade, which do wait when an unknown token is removed.
Having every listing wait would cure other people's drivers too, but would hold `attachment list` up for a lease just when two nodes have failed.

## Cost

A detachment that has nothing to remove takes as long as one that has: about a heartbeat, or a lease if two nodes have just fallen silent.

## Tests

`a_repeated_detachment_waits_for_the_nodes_that_could_still_serve_the_host`, for CSI and for Cinder, and `a_repeated_command_that_finds_nothing_to_remove_waits_for_the_nodes_that_could_still_serve_the_host`. They fail with the programs of 0.2.0.

# A token left the list while its client could still write

## How it showed

A review of the manual found the caveat. A script that was interrupted during `attachment remove` found no token when it ran again, and went on, while replicas that were cut off still served the old client.

## Cause

The list showed the log's state, and only the removal itself waited for the replicas.

## Fix

From format 5 a disk records when a token was last taken from a client that could write. `attachment list` waits until no quorum can ignore that entry.
Waiting for the log's latest entry would need no field, but would cost every list a heartbeat. The dummy token stays, since the drivers need it while a cluster is held in format 4.

## Cost

A list of such a disk asks the leader for the heartbeats' reports. Just after a removal beside two silent nodes, it waits for their leases.

## Test

`a_token_leaves_the_list_only_once_no_quorum_can_serve_its_client`

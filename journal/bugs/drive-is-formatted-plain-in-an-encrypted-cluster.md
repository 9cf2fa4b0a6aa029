# A node without its key formats plain drives in format 4

## How it showed

Outside testing upgraded a cluster from 0.3.0, with `authority.pem` kept off its hosts, so that no node could fetch its key. `drive replace` then succeeded, and the guest's text was on the new drive.
By the code, a node with a leftover `hold_format = 3` did the same to a blank drive at its start, even with a key.

## Cause

To have no key meant to format without one. And a starting node decided before it knew the cluster's format.

## Fix

`key_for_new_store` is the one place that decides. A store is plain only if the node has a lease, and its view is still of format 3. With a later format and no key, `drive add` and `drive replace` refuse, and a blank drive stays blank and says why.
A node whose only drive waits for that answer starts without it, since it must reach the cluster to hear the format, and to fetch its key.

The version of the node's event log would have shown the format sooner, but a wiped node has no log.

## Cost

Such a node needs `paddock credential renew` before it takes a drive. In format 3, a wiped node may rejoin an epoch before its drive does.

## Test

`a_node_without_its_key_formats_no_drive_once_the_format_has_risen`

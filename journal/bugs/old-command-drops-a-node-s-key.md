# A command of release 0.3.0 took the drives' key out of a node's credential

## How it showed

A check ran the commands of 0.3.0's manual with that release's program against a new cluster. `credential replace` succeeded, and the node took up the new credential and ran on.
A later roll then waited for good, since the node refused to start: its drives were encrypted, and its key was missing. Nothing was lost, and the error named the cure.

## Cause

The old program does not know the key's section of `node.pem`, and writes the file without it. The running node had the key only in memory from then on.

## Fix

When a running node takes up a credential that lacks the key of the previous one, it saves the key in `key-*.pem`. Nodes that joined under 0.3.0 keep their key in that file already.
A credential that is replaced in this way while the node is stopped still needs `credential renew`. The changelog and the guide to encryption say so.

## Cost

One more file, only in that case.

## Test

`a_running_node_that_gets_a_credential_without_its_key_still_opens_its_drives_after_a_restart`

# `inspect` showed a store that its node no longer used

## How it showed

Found by a trial of the operator's tools, on real processes. After `replace-drive --device` the old file stays in the data folder, and `inspect` showed its stale blocks as the node's. With `--device` it also created a mistyped folder.

## Cause

It took the folder's file for the store, and opened the log as a node would.

## Fix

It refuses the folder's file if the log beside it names a later store of that node, and a folder that does not exist.

## Cost

To look at such an old file, name it with `--device`.

## Test

`inspect_neither_shows_a_store_that_was_replaced_as_the_node_s_nor_makes_a_folder`

## Attack

On real processes, a trial inspected a node after a stop, a kill and a new store, and after the old store was put back. Only the last was refused, until the node had run on it, and `--device` showed it meanwhile.
A mistyped folder was not created. No whole device was used.

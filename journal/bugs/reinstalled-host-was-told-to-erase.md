# A reinstalled host was told to erase its drives

## How it showed

We followed the manual for a host that had lost its system's drive. Its old `join node --device ...` was refused, and the error advised `--erase`.
Without `--device`, the node started at once, as it does under the package, with a new store in its data folder. The cluster took drive 1 for wiped, and rebuilt it on the system's drive. Only `--no-start` and a hand-written list of drives avoided both.

## Fix

`join node` keeps a drive whose label names this node, under the number in that label. Blank drives get the numbers that are left. With `--erase` it keeps none.

A label can name a node of the same name in an earlier cluster, which is common on trial hosts. The token names its cluster, so that is refused before the token is spent.
A node that was removed is still refused with its old drives, but only when it starts. The joining host cannot know that.

## Test

`a_host_that_is_installed_anew_joins_with_the_drives_that_it_had`.

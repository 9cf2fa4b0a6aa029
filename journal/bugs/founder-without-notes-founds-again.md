# A founder that kept no notes founded the cluster again when it was restored

## How it showed

With real nodes. The first node's `notes` were on no tmpfs, and its host was put back to before its first start. It elected itself, and answered that there were no disks.
The record does not say who found it.

## Cause

`paddock init` could write no note there, so it wrote a log that founded a cluster by itself, once all the node's contacts had answered. A first node has none.

## Fix

That way to vote is gone, and every founder's first log needs a note. If the configured folder cannot take it, `init` puts it in a private folder in `/dev/shm`, which the first start removes.

## Cost

Such a founder needs `force-quorum` if its host reboots before its first start, as any other does, or if `/dev/shm` is not usable either. It has no disks then.

## Test

`a_copy_of_a_founder_that_keeps_no_notes_founds_nothing_either`

## Attack

- It works under the packaged unit, where root writes the note and the service's user takes it: `as_root_a_first_node_that_can_keep_no_notes_founds_its_cluster_as_a_service`.
- By reading: a folder or a link that another user plants under that name is not believed, and keeps no node from starting. Root gave the notes away by their paths, which whoever can write the folder's parent
  could redirect to a file of the same name. It now goes through the folder's descriptor. That race has no test.
- An `init` that was repeated left the first note behind. It now removes it: `an_init_that_is_repeated_removes_the_first_note_of_the_interrupted_one`.

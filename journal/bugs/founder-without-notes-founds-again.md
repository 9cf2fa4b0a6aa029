# A founder that kept no notes founded the cluster again when it was restored

## How it showed

With real nodes. The first node's `notes` were on no tmpfs, and its host was put back to before its first start. It elected itself, and answered that there were no disks.

## Cause

`paddock init` could write no note there, so it wrote a log that founded a cluster by itself, once all the node's contacts had answered. A first node has none.

## Fix

That way to vote is gone, and every founder's first log needs a note. If the configured folder cannot take it, `init` puts it in a private folder in `/dev/shm`, which the first start removes.

## Cost

Such a founder needs `force-quorum` if its host reboots before its first start, as any other does, or if `/dev/shm` is not usable either. It has no disks then.

## Test

`a_copy_of_a_founder_that_keeps_no_notes_founds_nothing_either`

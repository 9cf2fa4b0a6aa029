# In a full cluster, reads never end after a drive is replaced

## How it showed

The cluster was full, a gateway had crashed, and one node got a new drive. Every node ran, and reads waited for as long as anybody watched.
Shown by the outside check of cdf07e0, and known in part before it.

## Cause

A read that hears two replicas of an unclean disk must restamp, which found no space. The rebuild did not fit either. It would have stored the stamps alone if a read had asked, but reads do not ask an untrusted replica.

## Fix

A read whose restamp has found no space asks untrusted replicas too.

## Cost

None.

## Test

`an_unclean_disk_is_read_in_a_full_cluster_although_one_rebuild_does_not_fit`

## Attack

Only read. An untrusted replica that is asked refuses, so its answer cannot count. Nothing was found.

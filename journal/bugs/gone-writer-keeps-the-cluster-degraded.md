# A gateway that never returns keeps the cluster degraded (open)

## How it showed

An independent test let a removed node exit under a guest that was writing. Status then showed `WRITES_MISSED`, reported by that node, and `paddock wait` timed out. It showed again in five runs of eight.

## Cause

By the code, a replica that takes a write of a gateway which has been reported gone counts that disk as behind, since the third replica may lack the write. Only that gateway's return or the end of its attachment ends this. The end of the hold did not.

## Fix

None was tried. The replica would have to compare the disk's slots after the last such write, and then forget it. `paddock gateway evict` ends the condition, as one run showed.

## Test

`a_cluster_settles_although_a_gateway_that_wrote_after_it_was_reported_gone_never_returns` is expected to fail.

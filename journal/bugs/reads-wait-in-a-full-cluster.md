# In a full cluster with a node away, reads could wait for space

## How it showed

It took a disk whose gateway had crashed.
Found by the outside check of cdf07e0.

## Cause

A read of an unclean disk that heard two replicas wrote the data again under a new stamp, and the reserve ran out.

## Fix

The same as for [reads that caused a bulk catch-up](reads-cause-a-bulk-catch-up.md). Space is now needed only for the blocks on which the two present replicas differ. Those must be written, or a later read could return the other version.

## Cost

None beyond that fix's.

## Test

`reads_need_no_space_while_a_node_is_away_and_a_gateway_has_crashed`.

## Attack

The same as for [that fix](reads-cause-a-bulk-catch-up.md#attack).

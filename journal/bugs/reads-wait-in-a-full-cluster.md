# In a full cluster with a node away, reads can wait for space

## How it showed

It takes a disk whose gateway has crashed.

## Cause

A read of an unclean disk that hears two replicas writes the data again under a new stamp, and the reserve runs out.

## What was tried

Nothing yet. The cure for [reads that cause a bulk catch-up](reads-cause-a-bulk-catch-up.md) would cure this too.

## Cost

None yet.

## Test

`reads_need_no_space_while_a_node_is_away_and_a_gateway_has_crashed`, which is expected to fail.

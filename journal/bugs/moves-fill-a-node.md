# Moves can fill a node beyond 90%

## How it showed

If slots differ much in size, the moves that replace a dead node can fill its neighbour, and guests then get `ENOSPC` while another node reboots.

## Cause

The balancer takes every slot to have the mean size, nothing calls an open move off, and a move stops counting before its node's report includes it.

## What was tried

Nothing yet. The incoming replica should stop a backfill at 90% and have the move called off, and the balancer must then remember not to open it again.

## Cost

None yet.

## Test

`moves_fill_no_node_beyond_nine_tenths_although_one_slot_is_larger_than_the_mean`, which is expected to fail.

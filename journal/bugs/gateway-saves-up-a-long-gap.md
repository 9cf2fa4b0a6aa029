# A gateway could save up a long gap between epochs for the next rebuild

## How it showed

By reading. While other epochs kept coming, as when a nightly job removes snapshots, a gateway that lied about its round trips earned a gap as long as the grace period. The next rebuild was then not recorded for that long.

## Cause

[A long gap is earned](epochs-starve-a-slow-resync.md) by doing without one for as long, and every batch of paced events counted towards that.

## Fix

Only batches with a step of a move or a rebuild count.

## Cost

None

## Test

`a_gateway_cannot_save_up_a_long_gap_while_nothing_is_being_recovered`

# A gateway could save up a long gap between epochs for the next rebuild

## How it showed

By reading. While other epochs kept coming, as when a nightly job removes snapshots, a gateway that lied about its round trips earned a gap as long as the grace period. The next rebuild was then not recorded for that long.
Found by an attack on [another fix](epochs-starve-a-slow-resync.md).

## Cause

[A long gap is earned](epochs-starve-a-slow-resync.md) by doing without one for as long, and every batch of paced events counted towards that.

## Fix

Only batches with a step of a move or a rebuild count.

## Cost

None

## Test

`a_gateway_cannot_save_up_a_long_gap_while_nothing_is_being_recovered`, `a_gateway_cannot_keep_a_long_gap_from_one_recovery_for_the_next`

## Attack

The first test fails without the fix. But **a gateway could still save a gap up, during a recovery.** If it asked for just over two leases throughout a long rebalance, it never counted as having had a long gap.
What it had earned then never lapsed, and could hold the next rebuild up for a grace period, days later. A long gap now lapses once it has passed unused. The second test fails without that.

A failure within a grace period of a long recovery can still meet a gap that was earned in it. That is within the bound: over both, a gateway at most halves the pace.

A second review only read the lapse, and found nothing. It comes after the gap has passed, so it takes nothing from a gateway for which a batch is waiting.

# A catch-up took the square of the node's slots

## How it showed

A node with 122,000 empty slots had caught up on 9% of them after a minute, and its peers' guests slowed down too.
Found by the outside check of cdf07e0.

## Cause

Every poll counted the tasks. On the peers, anti-entropy went on adding tasks for a late node, because it did not see those that were parked.

## Fix

The counts are kept as tasks come and go, and anti-entropy begins no visit while a full one is outstanding. Those slots now take 6 s of processor time.

## Cost

A peer that hangs while it shares over 1,024 slots with a node holds up that node's anti-entropy.

## Test

`a_node_with_a_hundred_thousand_slots_catches_up`, `anti_entropy_does_not_pile_up_comparisons_while_its_peers_hang`.

## Attack

The bound on anti-entropy had no test. It has one now, which fails without the bound.

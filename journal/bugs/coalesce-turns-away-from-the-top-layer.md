# The removal of a second snapshot turned a coalesce away from the top layer, and a write was lost

## How it showed

Found by a trial of the core, on real processes. A coalesce into the top layer was under way, and one replica had pruned its source on account of an orphan write. That replica was [excluded](../exclusions.md), and an older snapshot was removed.
The block then had one copy, while status showed three. After an orderly drain of that node it read as older data, for good.

## Cause

[The earlier fix](coalesce-under-an-exclusion-loses-a-write.md) guards only a coalesce into the top layer. With the older snapshot gone, the planner chose to coalesce the same source into that snapshot's layer instead.
Two replicas that had pruned the source agreed that it was empty, and it was deleted on the third.

## Fix

The coalesce into a reopened layer comes before any other. So its source can end in no other way while that layer is the top. A flattening still goes first, but deletes no layer of the disk.

## Cost

If both snapshots are removed at once, the source's blocks are copied twice: into the top layer, and with that into the older one.

## Test

`the_removal_of_an_older_snapshot_does_not_turn_a_coalesce_away_from_the_top_layer`, with a mutant. It removes the snapshot both before and after the exclusion.

## Attack

A trial reran the case on real processes, with a drain and with a wipe, and also with a flattening or a new snapshot asked for meanwhile. The coalesce waited each time, and the write was kept.
Three runs of four minutes, with random snapshots, removals, roll-backs and faults, gave no wrong answer. A roll-back in the middle of this very case was only read.

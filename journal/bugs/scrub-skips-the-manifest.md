# A scrub left the manifest and the superblock as they were, so the next start erased the store

## How it showed

Found by a trial of the operator's tools, on real processes. One copy of a page of the manifest was damaged on each of three nodes, and later the other. A scrub after each found nothing. After a clean restart every store was formatted, and the data was lost.

## Cause

Only recovery read the manifest, the checkpoint record and the superblock, and only recovery repaired them.

## Fix

Each pass of a scrub has the store write them anew from memory, whether an operator asked for it or not. So it does not matter how many copies are damaged.
The manifest is rewritten by an ordinary compaction, which checkpoints drive until it ends. Its old pages are freed only once the new ones are durable.
Each checkpoint writes both checkpoint records. The superblock gets the same bytes again, one copy in each checkpoint.

A pass now also evicts the table pages that were used last, which it spared. With the new order of events, a second scrub read such a page from memory and missed its corruption.
`a_scrub_finds_corruption_in_a_table_that_is_in_memory` showed that.

## Cost

Each pass makes at least two checkpoints, and writes the whole manifest, about 128 bytes for each object in its two copies. With 30,000 objects in memory, a guest's slowest write took 32 ms beside a scrub and 9 ms without; p99 was the same.

Such damage is not counted, so it gives no warning of a failing drive. `paddock scrub` waits for the rewrite. But that pauses while the file system is short of space, and the command then ends without it.

## Test

`a_scrub_makes_up_for_corruption_in_both_copies_of_all_that_only_a_start_reads`, `a_scrub_repairs_each_copy_of_the_superblock`, `a_loss_of_power_at_any_step_of_that_rewrite_loses_nothing`.
The conformance suite also begins scrubs at random among its writes and losses of power.

## On a nearly full file system

At first the rewrite paused while less than about 336 MiB were free, and `scrub` still found no damage. We feared that a large manifest would use up the overflow area, which deleting needs.
But that area has 400 bytes for each object, and a rewrite takes 128. So the rewrite now pauses only at the area's last quarter, and `scrub` then fails. Ten scrubs of 60,000 objects with no space free still leave room for a removal.

## Attack

A second trial cut the power, killed or stopped all three nodes during scrubs in 206 rounds, with one copy rotten, on a whole device, ext4 and XFS. No acknowledged block was wrong. 1,445 scrubs of full devices all ended.
That trial found that pause. Not tried: btrfs, slow drives, and a loss of power that garbles one superblock while the other is rotten.

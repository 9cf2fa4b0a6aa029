# A coalesce stalled in a full cluster while half of the reserve was gone

## How it showed

In the simulator, full stores were shrunk until their reserve was used up. Two minutes after a snapshot's removal its coalesce had not ended. It ended once they had their capacity back.
The record does not say who found it.

## Cause

A step of a coalesce could use only the first half of the reserve. If that half was gone, whoever took it, a step that copies a block which the destination lacks was refused, although the pruning would give the space back at once.

## Fix

Such a step *borrows*, if the replica has data in the source for each block that it adds. A loan may take the whole reserve of the file system, the objects and the extents, and may pass the capacity, which is only a setting.
The pruning repays it. A source has at most eight loans on a replica, so one that misses prunings stops lending, and its reserve stays for reads. The next pass finds those blocks in its source, and prunes them.
Only admission has changed, and so no answer or copy can.

Moving a block between layers within a store was rejected. If the move reached one replica only, the next attempt could find the block in no source that it asks, and delete the other copy.

## Cost

A store can hold up to 2 MiB more than its capacity for each coalesce, or eight extents on a whole device. It forgets its loans when it restarts.
Zeroes are not pruned, so their stamps may take the rest of the reserve until the coalesce ends, and reads that need it wait.

Nothing is lent beyond what the file system has. If another program has filled it, only the steps that replace a block run, which are those that free space, and the others wait until there is some.

## Test

`a_coalesce_that_needs_no_space_in_the_end_gets_on_although_over_half_of_the_reserve_is_gone`, with a mutant, and *store* `a_full_store_lends_space_to_a_few_copies_of_a_coalesce_until_they_are_pruned`.

## Attack

Only by reading. The loans of many coalesces together [have no bound](loans-of-many-coalesces-have-no-bound.md). The file system, the objects and the extents keep their ceilings, so only the setting is passed.
An epoch that interrupts a step leaves its loan open. Once eight are, the steps that need one are skipped, and the next pass prunes those blocks.

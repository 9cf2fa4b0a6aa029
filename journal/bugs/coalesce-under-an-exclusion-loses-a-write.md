# A coalesce beside an exclusion lost an acknowledged write

## How it showed

By reading, and then in two stories. A coalesce copied a block into the top layer of A and C, and B missed that. C had an orphan write of the block, kept it, and acknowledged the copy.
C left and was [excluded](../exclusions.md), and the coalesce ended. A read of B and C then returned data that had been overwritten long before.
Found by an attack on [another fix](reads-cause-a-bulk-catch-up.md).

## Cause

The check compares blocks through all layers, so it found B complete. But B had the block only in the coalesce's source, which the end of the coalesce deleted. With the orphan ruled out, only A had the block.

## Fix

An exclusion makes a coalesce into the top layer begin anew, so every block that is left in its source is copied to both other replicas. And an exclusion is refused if such a coalesce has ended since its check began. The check then starts again.

That alone left a gap. C may have pruned the source on account of its orphan, so once it was back, A and C could agree that nothing was left to copy. An excluded replica now answers no read or listing of that source.

## Cost

An epoch for each disk in the state. The coalesce lists its source again, and copies again what it has not yet freed there. Until the exclusion ends, it needs both other replicas.

## Test

`an_orphan_write_does_not_pass_for_the_copy_of_a_coalesce_that_ends_after_its_exclusion`, `an_orphan_write_does_not_pass_for_the_copy_of_a_coalesce_that_ends_between_the_check_and_its_exclusion`
and `a_coalesce_that_begins_anew_does_not_rely_on_the_source_of_an_excluded_replica_that_has_pruned_it`.

## Attack

Only read, and nothing was found. Followed through: the end of the exclusion while the coalesce runs, a rebuild or backfill of each of the three replicas after the excluded one has pruned, a replica whose view is behind,
and a snapshot meanwhile. Not followed: an accepted loss in the middle of it.

# Undoing an orphan write restored another, which an exclusion had ruled out

## How it showed

Found by a trial of the core, on real processes. A gateway died with a write on C alone, C was [excluded](../exclusions.md), and a read returned the version before. The next gateway died with a write on A alone, and that copy rotted.
Once C was back, the block read as C's orphan, for good. An acknowledged discard in between was lost in the same way.

## Cause

The excluded replica's version was compared only with the highest of the others, which was A's orphan. When that was undone, C's was the next highest.

## Fix

The exclusion is applied again among the versions beneath the orphan.

That alone could lose a write: A's and C's orphans may both hide a sealed version that B has missed. So if what is left is of a sealed generation, the gateway also reads the layers under the top one, and restores the higher of the two.

## Cost

One more read, when an orphan write is undone beside an excluded one. If a replica falls silent just then, that read waits until it is reported gone.

## Test

`undoing_an_orphan_write_does_not_restore_one_that_is_ruled_out` and `undoing_an_orphan_write_restores_a_sealed_block_that_an_excluded_one_hides_too`, each with a mutant.

## Attack

A trial ran it on real processes: on clones, beside a coalesce and a flattening, with partial writes and zeroing, and with a sealed version that B had missed. No answer was wrong, nor in random runs with clones.
Reading left one doubt: a coalesce might copy that version to B and prune it between the two reads. Eleven runs that held the first read open did not show it, probably because a waiting read asks B again.
A story then did, and read stale data. So the second read now needs every replica, since the excluded one prunes nothing.
Test: `undoing_an_orphan_write_restores_a_sealed_block_that_a_coalesce_prunes_between_the_two_reads`, with a mutant.

Another trial read that change, and reran the held read twice and three of the other cases on real processes. No answer was wrong, and none hung. Those runs had passed before too, so only the story shows the race.

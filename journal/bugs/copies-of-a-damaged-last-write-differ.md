# The copies of a damaged last write differed until its generation ended

## How it showed

A rollback that nobody noticed took one copy of an acknowledged write, and the other rotted. The two other replicas kept the older data until a read met the damage.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

A resync skips a damaged stamp that only one replica has, since it may be that of a write that is still under way.

## Fix

A drive that can have gone back is now unverified (rejoin rule), and an unverified copy takes the damaged stamps of its verifiers. The third replica then finds the stamp on two.

## Cost

None.

## Test

`replicas_agree_that_a_block_is_lost_while_its_generation_lasts_and_nobody_reads_it`.

## Attack

By reading only, against exclusions. A resync drops an excluded verifier's newer stamps before it looks for damage, so it takes no damaged orphan write. The other verifier has every such stamp that was acknowledged. Nothing was found.

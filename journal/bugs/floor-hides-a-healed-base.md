# A clone's block went on failing after its base had a good copy again

## How it showed

We found it by reading the [floors](../floors.md), and showed it in a story. Every replica of a base failed to read a block for a while. The clone's read failed then, and also afterwards.

## Cause

The failed read left a floor on the clone's own layer, with the base's stamp. The clone's unwritten block was below that, and so counted as damaged. A base shows through a damaged block only if it is the same write, by stamp and tag, and a floor has no tag.

## Fix

A base also shows through if it reaches the floor.

## Cost

None.

## Test

`a_clone_s_block_that_has_failed_is_read_once_its_base_has_a_good_copy_again`

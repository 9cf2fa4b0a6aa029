# After an accepted loss, a coalesce could delete the last copy of a block

## How it showed

In a story, which proposes the end of the coalesce itself. Two replicas were wiped and the loss was accepted. The third had a block only in the source of a coalesce, which then ended. The disk went back to older data a second time, under its new clients.

## Cause

A coalesce does not copy a block again once two replicas have acknowledged it, and an accepted loss did not tell it that those copies were gone. A flattening was the same.

## Fix

An accepted loss makes every transfer of the disks in its slots begin anew, as a forced quorum does.

## Cost

Those transfers read their sources again.

## Test

*sim* `a_coalesce_does_not_delete_the_last_copy_of_a_block_that_it_had_copied_before_a_loss`, with a mutant

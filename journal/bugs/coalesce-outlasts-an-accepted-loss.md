# After an accepted loss, a coalesce could delete the last copy of a block

## How it showed

In a story, which proposes the end of the coalesce itself. Two replicas were wiped and the loss was accepted. The third had a block only in the source of a coalesce, which then ended. The disk went back to older data a second time, under its new clients.
Found by an attack on [another fix](removed-snapshot-frees-nothing-in-a-full-cluster.md).

## Cause

A coalesce does not copy a block again once two replicas have acknowledged it, and an accepted loss did not tell it that those copies were gone. A flattening was the same.

## Fix

An accepted loss makes every transfer of the disks in its slots begin anew, as a forced quorum does.

## Cost

Those transfers read their sources again.

## Test

*sim* `a_coalesce_does_not_delete_the_last_copy_of_a_block_that_it_had_copied_before_a_loss`, with a mutant

## Attack

The same end of a coalesce, ordered after the drives were replaced but before the loss was accepted, still deleted the last copy. No coalesce or flattening now ends while one of its disk's slots is lost
(`a_coalesce_does_not_delete_the_last_copy_of_a_block_while_its_loss_has_yet_to_be_accepted`, with a mutant). While the two nodes are only away, nothing shows that their drives are gone, and it still ends.
By reading: a pruning from before the acceptance is refused by its token, and a survivor that has pruned has the block in the destination, from which the others are rebuilt.

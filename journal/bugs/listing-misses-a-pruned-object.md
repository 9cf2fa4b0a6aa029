# A listing could miss an object while a coalesce moved it

## How it showed

By reading, and then in a test of the store. A replica's copy of a step and its pruning went into one commit. Until that was durable, the store listed the object in neither layer.
Found by an attack on [another fix](removed-snapshot-frees-nothing-in-a-full-cluster.md).

## Cause

A write shows in the list of objects once it is durable, and a removal at once. A flattening that heard this replica and one that had missed the block would not have copied the object, and the clone would have lost it.

## Fix

A pruning that removes the source's object waits until the destination's blocks are durable.

## Cost

On a replica that is slower than the other two, that pruning holds up its slot for one commit.

## Test

*store* `a_block_that_is_copied_and_pruned_shows_in_one_of_its_layers_all_the_time`

## Attack

Nothing was found. `an_object_shows_in_one_of_its_layers_however_the_steps_of_its_coalesce_interleave` shuffles the copies and repeated prunings of up to three steps with an overwrite and the device's work, and then cuts the power.
It passes its 200 seeds, and fails without the fix. By reading: a replica builds a listing's page from all layers at one instant, no snapshot names a source without its destination, and the end of a commit retries a pruning that waits.

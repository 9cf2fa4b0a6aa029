# A coalesce and an inspection waited for each other for ever

## How it showed

In a story. A disk's only snapshot was removed while a replica was away. The newer layer had a block that was damaged on both others, and the absent one had a block that they lacked.
After its return the coalesce never ended. A gateway can write both kinds of block.
Found by an attack on [another fix](snapshot-cannot-be-read-while-a-replica-is-away.md).

## Cause

The coalesce waited for the inspection, which might have brought a good copy. Under a reopened layer the inspection cannot outrank anything, and waited for the coalesce.

## Fix

There the coalesce asks the replica that is left out for its copy, and uses that if it is of the same write. No coalesce waits for the inspection of a layer other than its source.

## Cost

One more round of reads for a step that meets such damage. A guest's read of the block waits until the coalesce has copied it, or has ended if there is no good copy.

## Test

*sim* `a_coalesce_into_a_reopened_layer_takes_the_only_good_copy_from_a_replica_that_is_left_out`

## Attack

Only read, and no wrong answer was found. A left-out replica cannot have pruned the good copy, since that ranks above a damaged one of the same write. An epoch during the extra round starts the step again.
The step waits for as long as that replica is away or untrusted, also if it is too full to be rebuilt. The other steps go on and free their space, unless four wait like that.

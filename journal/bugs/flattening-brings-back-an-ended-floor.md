# A flattening brought back a floor that an accepted loss had ended

## How it showed

Seed 474 failed with an `EIO` that no fault explained. A gateway had written to a clone and lost the disk. The write was lost, an operator accepted that, and the clone was flattened. When the gateway got the disk again, the block failed for its old floor.
An earlier seed had shown the same with the two steps in the other order, and we had [left that as a cost](floors-end-with-the-wrong-commands.md#cost). The error was truthful, but only that one host gave it.

## Cause

One field of the disk's record showed both an accepted loss and the end of a flattening. A gateway that found it changed, and the base gone, took that for the flattening alone.

## Fix

From format 4 on, the record also has the entry that last accepted a loss. Any change of that voids the floors that gateways remember.

## Cost

One more number in the record of each disk that has a history.

## Test

`a_flattening_does_not_bring_back_a_floor_that_an_accepted_loss_has_ended` got `EIO` without the fix, and so did the run of `an_accepted_loss_ends_the_floors_of_a_flattened_clone_as_of_any_disk`.
Other changes had altered the course of seed 474 before the fix was made, so its passing shows nothing.

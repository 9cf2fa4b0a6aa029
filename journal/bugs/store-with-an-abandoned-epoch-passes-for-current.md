# A store that only recorded an epoch of an abandoned history passes for current

## How it showed

By reading, and then in a story. No wrong answer has been shown: such a store has deleted nothing, and its stamps lose against later ones.

## Cause

A recorded epoch is only a number, which the forced log uses again. A store names its history only [when it rejoins or deletes](store-deleted-data-in-an-abandoned-history.md).

## What was tried

No fix was built. A store could name its history with each epoch too. Nearly every store that served under the lost entries would then be untrusted, and the operator would have to accept the loss of intact data.

## Cost

None.

## Test

`a_store_that_only_recorded_an_epoch_that_was_given_up_is_not_trusted`, an expected failure.

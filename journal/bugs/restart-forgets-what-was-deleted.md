# A node whose file system is nearly full refuses writes again after a restart

## How it showed

It forgets that it may refill what was deleted.

## Cause

The level at which the shortage began is kept only in memory.

## What was tried

Nothing yet. It would have to be in the checkpoint.

## Cost

None yet.

## Test

`a_store_that_is_low_on_space_still_refills_what_it_has_deleted_after_a_restart`, which is expected to fail.

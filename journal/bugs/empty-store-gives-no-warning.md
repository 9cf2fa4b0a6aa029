# An empty store does not warn of a full file system (open)

## How it showed

A review of the changed tests found that the test of this warning had been given more data after it failed. With empty stores on a file system that another program has filled to 98%, status has no `NEAR_FULL`.

## Cause

A store reports how much it has used of what its file system leaves to it. For an empty store that is nearly nothing, however little is left.

## What remains

No cure was tried. Status does show the few MiB that can still be written, and warns once most of those are used.

## Test

`empty_stores_warn_of_a_file_system_that_is_nearly_full_as_root` is expected to fail.

# An empty store did not warn of a full file system

## How it showed

A review of the changed tests found that the test of this warning had been given more data after it failed. With empty stores on a file system that another program has filled to 98%, status has no `NEAR_FULL`.

## Cause

A store reports how much it has used of what its file system leaves to it. For an empty store that is nearly nothing, however little is left.

## Fix

What is left is now measured against at least 256 MiB, or the store's capacity if that is less. So any store warns once about 50 MiB are left to it, before a write is refused.

Measuring against the whole file system was rejected. The same figure holds back moves and waves, and would do so for a small store with hundreds of GiB to spare.

## Cost

A store with under about 13 MiB left counts as full for `maintenance begin`, however little it holds.

## Test

`empty_stores_warn_of_a_file_system_that_is_nearly_full_as_root`, which was an expected failure.

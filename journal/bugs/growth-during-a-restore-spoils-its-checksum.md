# A disk that grew during a restore got a wrong checksum

## How it showed

An independent test of the operator's tools grew a disk that ends within a block while it was imported. An exact copy of its snapshot then refused a sound diff. `apply` did the same.

## Cause

A short last block is hashed without padding. The command recorded the checksum for the size that it had opened, although the snapshot had a later one.

## Fix

It records none in that case. Refusing the growth would have changed what an old event does.

## Cost

The next diff reads that snapshot once.

## Test

*cluster* `a_disk_that_grows_during_a_restore_gets_no_wrong_checksum` fails without the fix.

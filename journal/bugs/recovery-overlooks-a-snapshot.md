# `disk recover` overlooks a snapshot's older data (open)

## How it showed

An independent test let a block rot on all three replicas. `disk recover` said that none had older data, although a snapshot had some on the same drives.

## Cause

A recovery's read only takes marks off. A version that is itself damaged still hides the layers below it.

## Why it stays

Nothing was tried. The block keeps giving `EIO`, which is no wrong answer, and a cure changes the store's reads.

## Test

`a_recovery_takes_a_snapshot_s_data_for_a_block_that_has_rotted_everywhere` is expected to fail.

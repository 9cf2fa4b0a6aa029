# One bad sector in the write-ahead log cost a restarting node all its slots

## How it showed

After a power cut, a node with one unreadable sector under a block's data went back to before that commit, and was rebuilt.
Found by the outside check of cdf07e0.

## Cause

Recovery read through the page cache, which fails a whole large folio for one sector. Both frames of a commit were lost together.

## Fix

The store's file uses direct I/O from the moment it is opened.

## Cost

A start reads without the kernel's read-ahead.

## Test

`as_root_a_bad_sector_under_data_in_the_write_ahead_log_costs_no_commit`

## Attack

The outside script behaves. The one block that such a sector cost [is now kept too](start-gives-up-an-unreadable-block-of-the-log.md).

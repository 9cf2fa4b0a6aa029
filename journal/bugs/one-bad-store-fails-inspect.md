# One store without a header made `inspect` fail for all

## How it showed

The audit's `store_truncated_under_load` left a store with data but no header, and `paddock inspect` then showed no store. An independent review of the journal found that only the scenario had been changed.

## Cause

The command ended at the first store that it could not open.

## Fix

Since 836ddc91 it shows the others, names each that it cannot read, and then fails. That costs nothing.

## Test

`inspect_counts_a_write_s_copies_and_scrub_repairs_a_damaged_one` ends with such a store, and with an empty one.

# A runner took a standby's mark off before the lost data was replaced

## How it showed

A tester damaged the full copy that was to replace a standby's lost data. The disk's mark was gone all the same, so its exports and clones had old data and no mark.

## Cause

The runner acknowledged the loss before it opened the copy. It counted on the undoing of a failed copy to mark the disk again, but a copy that never began is not undone.

## Fix

The runner acknowledges the loss once the copy's snapshot is there, unmarked, and has the source's checksum.

## Test

`a_standby_that_has_lost_a_write_is_not_promoted_until_it_has_been_copied_anew` shows that the mark still goes. Only the tester's script shows that it stays after a copy that fails.

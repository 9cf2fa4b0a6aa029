# A rebuild replaced a write that it had acknowledged by the stamp of a corrupt orphan

## How it showed

Two replicas got new drives, and the loss was accepted. While their rebuilds were held up, both acknowledged a write. A later write to the block reached only the third replica, its gateway died, and it rotted there.
When the rebuilds had ended, the block read as `EIO`, and the acknowledged data was gone from both. No read was wrong. This breaks V8 and V15.
Found on real processes, at b06b7fdd and ff773d91, by the tester who attacked [another fix](stamps-replace-an-acknowledged-write.md#attack).

## Cause

A rebuild copies a damaged stamp that one source shows, because its own lost drive may have had that write too. It did so even for a write that was made after the drive was lost.

## Fix

None yet.

## Cost

None.

## Test

`a_write_that_rebuilding_replicas_acknowledged_outlasts_a_corrupt_orphan` is expected to fail.
`a_corrupt_orphan_that_replaced_the_last_copy_of_a_write_reads_as_an_error_after_rebuilds` shows a stamp that must be copied.

## Attack

None yet.

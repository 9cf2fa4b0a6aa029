# A block gave `EIO`, and then older data

## How it showed

One drive goes back together with its note, and the write's other copy rots. A read that hears the rotten copy fails. The next one, which does not, returned the older data.
A story pinned that as a limit, and an independent review of the tests listed it as a bug.

## Cause

While a disk is attached, its replicas cannot tell a lone damaged version from a write in progress, so they spread no mark. The gateway knew better, and forgot it with the read.

## Fix

The damaged version becomes the block's [floor](../floors.md). Once the disk is closed, the replicas spread the mark as before.

If the gateway crashed first, the disk was unclean, and the lone damaged version was undone as an orphan. So the floor is now [logged](../floors.md#logged-floors) before the read fails.
`a_block_that_has_failed_gives_no_older_data_after_its_gateway_s_crash` shows that.

## Cost

A read of such a block waits for every replica that is not `Out`.

## Test

`a_block_that_has_failed_gives_no_older_data_to_a_read_that_misses_its_rotten_last_copy`, which replaces `older_data_is_read_without_the_rotten_last_copy_of_a_write_that_another_drive_lost_unnoticed`.
`a_failed_read_leaves_a_floor_at_a_gateway_that_has_restarted_since_the_write` shows it without the floor of the write itself.

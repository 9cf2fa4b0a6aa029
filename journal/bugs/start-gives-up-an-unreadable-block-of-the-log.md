# A start gives up a block of the write-ahead log that it cannot read

## How it showed

By reading, and then in a test. One page of logged data cannot be read while a node starts, although the drive reads others. That block is damaged on this node, and stays so even if the page could be read later.
It is repaired from another replica, so it is lost only if this was its last good copy. A table page that the replay needs and cannot read is given up in the same way, with a listed loss.

## Cause

A start ends with a checkpoint, after which the log's pages are reused. Bytes that cannot be read cannot be moved out first.

## What was tried

The page is read three times, a drive that fails all reads fails the start, and so do two such pages. Refusing to start for one page too would lose nothing, but one bad sector would then take all of a node's
copies out of service for good, which is worse. The fix that is left is to let a damaged block point into the log, and have commits step around that page until the block is repaired. It has not been built.

## Cost

None.

## Test

`a_block_in_the_log_that_one_start_cannot_read_is_kept_for_later`, which is expected to fail.

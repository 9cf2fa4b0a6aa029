# A start gave up a block of the write-ahead log that it could not read

## How it showed

By reading, and then in a test. One page of logged data could not be read while a node started, although the drive read others. That block stayed damaged on this node, even if the page could be read later.
It was lost if this was its last good copy. The same went for a page of an open shadow.
The record does not say who found it.

## Cause

A start ends with a checkpoint, after which the log's pages are reused. Bytes that cannot be read cannot be moved out first.

## Fix

The page is kept, and the checkpoint record names it. Reads of the block go there until a write or a repair replaces it, and each start tries again to move it.
A spare page at the head of the store stands in for a kept page of the log, and a kept page of a shadow keeps its extent taken. See `core/store/src/stray.rs`.

## Cost

The checkpoint record has one more field. A commit that crosses the kept page takes up to three writes. A kept shadow takes 4 MiB until the next start.
There is one spare page, so a start is refused while two such blocks are unreadable and unrepaired. Pages whose blocks were overwritten later no longer count towards that.

## Test

`a_block_in_the_log_that_one_start_cannot_read_is_kept_for_later` and the five tests after it, in `core/store/tests/store/read_errors.rs`.

## Attack

Read for a crash during the first checkpoint, an unreadable spare page, a shadow that ends during the replay, and a stray whose object is removed. None loses data.
One gap was found: if an interrupted checkpoint had already moved the block, reads still went to the unreadable page. A start now looks for a good copy in the extent first:
`a_block_that_an_interrupted_start_has_moved_does_not_need_its_page_of_the_log`.

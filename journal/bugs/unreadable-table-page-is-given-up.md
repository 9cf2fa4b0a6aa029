# A table page that cannot be read for a while is given up

## How it showed

In the store alone. A start cannot read a table page that its replay needs, although the drive reads others. The page's 168 blocks are given up and their slot is listed as lost, even if the page could be read later.
A running store does the same after ten seconds of tries. The slot is rebuilt, so data is lost only if this was its last copy, and never silently.

## Cause

The stamps in the page decide every read and write of its blocks. A store that lacks them can neither serve nor be repaired there, until it has given them up.

## What was tried

Refusing the start was tried. It keeps the page, but one lasting bad sector then keeps all of a node's copies out of service, and `one_bad_sector_in_a_table_does_not_keep_a_store_from_starting` fails.
After a blackout every read of the node's slots would wait for an operator. It would also leave the running store's case as it is. So it was taken out again.

The fix that is left is to list the loss at once, and give the page up only when the rebuild has all its sources or an operator has accepted the loss. The store would have to keep a page's
replayed changes without the page, and a rebuild would have to work around it. That has not been built.

## Cost

None.

## Test

`a_table_page_that_one_start_cannot_read_is_kept_for_later`, which is expected to fail.

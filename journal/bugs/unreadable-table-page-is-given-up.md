# A table page that could not be read for a while was given up

## How it showed

In the store alone. A start could not read a table page that its replay needed, although the drive read others. The page's 168 blocks were given up and their slot was listed as lost, even if the page could be read later.
A running store did the same after ten seconds of tries. The slot was rebuilt, so data was lost only if this was its last good copy, and never silently.
Found by an attack on [another fix](failed-read-destroys-good-blocks.md).

## Cause

The stamps in the page decide every read and write of its blocks. A store that lacked them could neither serve nor be repaired there, until it had given them up.

## Fix

Listing the loss and giving the page up are now two steps.

- The store lists the slot, so that the node is not trusted with it, and keeps the page. An operation that needs the page fails, and has it tried again within a second.
  What a start replays into the page stays in the manifest as deltas, also through compactions. See `core/store/src/unreadable.rs`.
- The rebuild first reads those blocks from both other replicas. If none is damaged there, the store tries the page once more and gives it up, and the rebuild goes on as before.
  Otherwise the page is kept, and the rebuild looks again every two seconds. After `accept-loss` it asks no other replica.

Refusing the start was tried first. One lasting bad sector then kept all of a node's copies out of service.

## Cost

Such a rebuild reads up to 672 KiB more from each source, and begins two seconds later. It waits for as long as a source has damage in those blocks and the page cannot be read.
Meanwhile the node refuses writes to them. Two replicas with an unreadable page in one slot wait until one of the pages comes back.
The other replicas' copies are checked a moment before they are fetched, so a block is still lost if all of them fail in that moment. No format changes.

## Test

`a_table_page_that_one_start_cannot_read_is_kept_for_later` and the two tests after it, the last five in `core/store/tests/store/tables.rs`, and the stories in `unreadable_stamps.rs`.

## Attack

- **A move** [deleted the last good copy](move-deletes-a-copy-behind-an-unreadable-stamp.md), and a few restarts were enough to begin one. That is fixed.
- **Restarts, a snapshot and its removal** then kept it: `a_last_good_copy_whose_stamp_cannot_be_read_outlasts_restarts_and_the_removal_of_a_snapshot`.
- **Two replicas with such a page** [needed an operator](two-unreadable-table-pages-need-an-operator.md), and still do after a restart.
- **Checkpoints, pruning and the reuse of the page's place** were only read. A page that comes back is checked against its record's digest.
- **A full file system** was tried. The node refused resync queries before it came to give the page up, as any node does whose commit waits for space, so that showed nothing.

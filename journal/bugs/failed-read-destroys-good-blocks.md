# One failed read destroys good blocks

## How it showed

Three drives had one bad sector each, in different blocks, and one read of 1 MiB lost 224 of 256 blocks for good. Half a second of read errors on two drives lost all 256.
Found by the outside check of cdf07e0.

## Cause

A failed read of many pages counted as damage to all of them, and the next checkpoint punched a damaged block out of the drive. One failed read of a table page removed the whole object.

## Fix

- A failed read is repeated page by page.
- A damaged block keeps its bytes and its checksum until a write or a repair replaces it. Every later read of the block tries them again, even a read of versions alone, as a resync or the recheck of
  listed damage makes. If they pass, the block is sound again.
- A table page that cannot be read is tried once a second, and the operations that need it wait. A failure counts only if the drive has just read a superblock, so a drive that fails all reads loses
  nothing. After ten failures the slot is rebuilt, which replaces at most the page's 168 blocks. The rest of the object stays.

## Cost

A damaged block takes space until it is replaced, and each read of it goes to the drive. One replica's requests for a slot, and its barriers, wait for up to ten tries of a bad table page, and
for as long as its drive fails all reads. The other two replicas answer meanwhile.

## Test

The conformance suite's `an_unreadable_page_costs_none_of_the_blocks_that_were_read_with_it`, `a_damaged_block_is_sound_again_once_its_bytes_can_be_read`,
`a_drive_that_fails_all_reads_for_an_hour_costs_no_stamp` and `reads_that_fail_now_and_then_lose_nothing`; `a_table_page_that_cannot_be_read_for_some_seconds_costs_nothing`
and `a_table_page_that_stays_unreadable_costs_only_its_own_blocks`; and the story `a_block_that_no_drive_could_read_for_a_while_comes_back_by_itself`.

## Attack

Both forms of the outside script behave. Read how a block heals while an orphan is undone, and found nothing. A move [deleted an unreadable copy](coalesce-gives-up-a-block-that-no-drive-can-read.md), which is mended.
[A table page was still given up](unreadable-table-page-is-given-up.md), which is mended too. The simulator's random faults still include no failed reads.

# A table page whose write the drive dropped is believed

## How it showed

In the store alone: an acknowledged block read as unwritten, with no error and no listed loss.
Found by the outside check of cdf07e0.

## Cause

The old page has valid checksums. Only a read of the whole object compared the table with the object's digest, and writes and recovery never did.

## Fix

An object's record has 32 bits of the digest of each table page, and every page is compared with them as it comes from the device. Recovery compares the pages that it has read once the replay is over, since
an interrupted checkpoint may leave a page ahead of its record. A page that differs is a listed loss. Reading the whole table instead would have cost seven pages and 1,024 hashes for each miss of the cache.

## Cost

A record grows from 40 to 64 bytes in memory, which is 60 MB for 2.5 million objects, and by up to 35 bytes in commits and the manifest. Loading a full page costs 336 SipHashes, and [about 6 µs](../keyed-checksums.md#what-it-costs).

## Test

`a_read_of_one_block_does_not_believe_a_table_page_whose_write_the_drive_dropped`, `a_write_does_not_build_on_a_table_page_whose_write_the_drive_dropped`
and `recovery_does_not_build_on_a_table_page_whose_write_the_drive_dropped`.

## Attack

Read how a page is given up while a shadow is open and across a crash, and found nothing. Neither was staged.

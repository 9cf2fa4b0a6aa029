# A torn write passes for a whole one, and a block reads as another guest's data

## How it showed

After one `kill -9`, acknowledged blocks of one guest read as another's, with no error, and a scrub found nothing.
Found by the outside check of cdf07e0.

## Cause

A block's checksum was the CRC-32C of its data. All pages that contain their own CRC-32C have the same one, as the first block of every ext4
does, and a guest can give a page any CRC on purpose. So an older page that a torn commit had left in the write-ahead log passed for the new
one. The gateway's resend then changed nothing, and was acknowledged. The same checksum was the only guard against a dropped or misdirected
write of data, and against a torn write in place or to a shadow.

## Fix

The checksum is 32 bits of a keyed hash of the data, the object, the block's number and its stamp. [Keyed checksums](../keyed-checksums.md) has the reasons.
Every user of the checksum goes through one function, so the siblings are fixed with it.

## Cost

The store's format is now 2, and a store of format 1 is refused untouched. The hash is slower than a CRC: see [the figures](../keyed-checksums.md#what-it-costs).

## Test

`a_torn_commit_does_not_pass_off_another_guest_s_data_as_its_own` and `a_write_of_data_that_the_drive_drops_is_found_damaged`. All data of the
conformance suite and of the simulator's guests is now chosen to have one CRC-32C, which no tear changes.

## Attack

Read what the checksum covers and where it is used, and found nothing. Both outside scripts behave.

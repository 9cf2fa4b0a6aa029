# UEFI could not load a boot file of over 32 MiB over vhost-user-blk

## How it showed

With OVMF, a boot file of 48 MiB did not load, and the VM fell to the EFI shell. Unified kernel images are often that large.

## Cause

The gateway failed a request of over 32 MiB, and trusted guests to obey the `size_max` that it announces. OVMF ignores that, and reads a file with one request.

## Fix

Any length that fits the disk and 32 bits is taken. Requests were done in parts of 2 MiB already, so a long one costs no more memory.

## Test

`a_read_of_48_mib_is_done_in_parts`

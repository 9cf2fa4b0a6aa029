# A long request that started off a block boundary tore blocks

## How it showed

Found by an independent test of the clients. An NBD zeroing with `NO_HOLE` began at sector 63, and a snapshot was taken or the gateway killed meanwhile. The block at each 4 MiB from the request's start was half old and half zeroes.

## Cause

A front end does a long request in parts, each of which is a request of its own. All three cut at multiples of the part's size from the request's start: NBD for such zeroings, vhost-user-blk for every read, write and zeroing of over 2 MiB, and NVMe for deallocations of over 32 MiB.

## Fix

All three ask `part_bytes`, which ends every part but the last on a block boundary. The gateway's own pieces were always cut so.

## Cost

Such a request may have one part more.

## Tests

`a_long_zeroing_is_cut_only_between_blocks`, `a_long_request_is_cut_only_between_blocks` and `a_long_deallocation_is_cut_only_between_blocks`. Each fails with its front end's old arithmetic.

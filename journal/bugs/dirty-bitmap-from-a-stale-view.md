# A gateway that lagged gave a dirty bitmap that called changed blocks unchanged

## How it showed

A disk was rolled back past `tuesday` while a gateway was cut off. That gateway then served `qemu:dirty-bitmap:tuesday`, and showed a block
as clean that differed from `tuesday`. A backup made from it would have been wrong.
Found by the outside check of cdf07e0.

## Cause

The snapshot was looked up during the handshake, in whatever view the gateway had, before the open had gone through the log.

## Fix

It is looked up when the client is admitted, in the view that has its claim (`PendingClient::prepare`). No rollback can follow without ending that claim.

## Cost

A request for a bitmap that cannot be given is refused only after the export has been opened.

## Test

*cluster* `a_gateway_that_has_missed_a_rollback_gives_no_dirty_bitmap_of_the_history_before_it`

## Attack

By reading only: bitmaps after a rollback, a flattening and a forced quorum, on an unclean disk, and at a migration's destination. Nothing was found.

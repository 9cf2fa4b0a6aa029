# An accepted loss in an image changed its clones and snapshots under their clients

## How it showed

Status and `accept-loss` named only the image. A clone's guest and a backup of the snapshot then read zeroes where they had read data, with no error.
Found by the outside check of cdf07e0.

## Cause

Only a disk's own slots were looked at, and not those of the snapshots under it. The readers of snapshots were not cut off at all.

## Fix

The search follows bases to any depth, for disks and for snapshots. All that it finds are named, and their clients are fenced and barred. Such a snapshot is also
refused as the base of an incremental backup, since a loss changes blocks without giving them new stamps.

## Cost

A snapshot has one more field in the state. After a loss the next backup must be a full one.

## Test

`an_accepted_loss_in_an_image_cuts_off_the_guests_of_its_clones`, `a_loss_in_an_image_changes_its_snapshots_and_their_clones_to_any_depth`,
`an_accepted_loss_names_the_snapshots_that_it_changes_and_fails_their_readers`.

## Attack

The code was read for flattenings under way, migrations, copies and clones that are opened after the acceptance. Nothing was found, and nothing was staged.

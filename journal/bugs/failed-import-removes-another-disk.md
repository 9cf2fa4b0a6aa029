# A failed import removed whatever disk had its name by then

## How it showed

An import hung with its gateway. The operator removed the half-made disk, imported the image on another host, and started the VM.
When the hung gateway was killed, the first import failed and removed the new disk, under the running VM.
Found by the outside check of cdf07e0.

## Cause

The clean-up removed the disk by name, with force. `apply` also grew and snapshotted by name, and an import wrote to whichever disk had
the name when its gateway answered.

## Fix

Each run draws a random id (`core/access/src/copy.rs`). The disk is created with that id as its mark, and the commands that finish or
remove it are refused without the mark. After opening the disk, an import checks that the mark is still there. `apply` can set its mark only on
the disk that it has open.

## Cost

Five new commands in the log, with their routes in the admin API, and one more field in a disk's record.

## Test

*cluster* `an_import_that_fails_leaves_another_disk_of_its_name_alone`, `an_import_writes_nothing_to_a_disk_that_took_its_name_before_it_opened`

## Attack

By reading only: a take-over, a removal and a rollback between any two steps of the command, and a second client on either side of a migration. Nothing was found.

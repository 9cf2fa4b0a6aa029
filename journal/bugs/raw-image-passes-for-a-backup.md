# A guest could make its raw image pass for a backup

Found by outside testing, on real processes.

## How it showed

A guest filled its disk with the bytes of a full backup, or of `rbd export-diff`. The operator exported it to a raw file, and imported that with `--sha256`. The import succeeded, and made a disk of 64 GiB in another project.

## Cause

`import` tells a format by its first bytes, and all the bytes of a raw image are the guest's.

## Fix

A guest does not choose the length: a disk has whole sectors, and every backup is read to its very end. So a backup of whole sectors is refused, unless `--raw` or `--backup` says what it is. A file is refused before any disk is made. A pipe is refused at its end, while its disk is still unfinished.
Paddock pads the last record of a backup that would have such a length, in a way that 0.4.0 reads.

We weighed taking such a file for a raw image, or going by the ending `.raw`. Either would import some real backups as raw images, which is a wrong answer too.

## Cost

One in 512 of Ceph's exports, and of backups from before 0.5.0, needs `--backup`. No rule can spare those, since the same bytes are a possible raw image. A file that a stranger has made can have any length, so its import needs `--raw`.

## Test

`a_raw_image_that_its_guest_has_filled_with_a_backup_is_never_imported_as_that`, whose `whole-sectors.full` is from release 0.4.0, and `no_backup_has_the_length_of_a_raw_image`.

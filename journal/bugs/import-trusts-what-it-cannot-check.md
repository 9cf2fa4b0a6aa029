# Imports trusted what they could not check

These were known issues. An outside review showed that their proofs covered only a part.

## How it showed

- A file without a partition table was imported although it was cut short, or of an unknown format.
- An NBD export was imported although it was written during the copy.
- A diff of Ceph was applied to another image's disk, if only one of the two images had been imported.

## Cause

The proofs showed that no check can tell these from sound input. They did not show that the input must be taken without the operator's word.

## Fix

- An image whose headers state no length needs `--sha256`, `--size` or `--raw`. We let `--size` do, since it says that the file is a raw image, shows a cut, and keeps the other checks.
- Without `--sha256`, an NBD source is mapped and read a second time, and the two checksums must be equal. We weighed comparing the two maps of holes. But a file system may call a reserved range data once that is cached, so the second pass reads by its own map.
- A diff's first snapshot must begin with the disk's name and a dot, as the guide has always advised. That replaces the search for other disks with such a snapshot.

## Cost

A bare data disk needs an option, and a diff between snapshots with common names needs `--force`. An import over NBD reads its data twice.

## What remains

Any bytes are a possible raw image, so damage between its headers cannot show. An import still believes a server's holes: to read those would make a sparse disk of 32 TiB take hours, and a server that misstates them can misstate its data too. `--sha256` covers both.
Two of Ceph's images with one name, in two pools, write diffs that nothing tells apart.

## Test

`a_raw_image_without_a_partition_table_is_refused_if_it_is_cut_short`, which was an expected failure, `an_nbd_export_that_is_written_during_its_import_leaves_no_disk` and `a_diff_of_ceph_that_may_be_another_image_s_is_refused`.

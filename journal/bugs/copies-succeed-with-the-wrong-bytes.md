# Import and export reported success for the wrong bytes

## How it showed

`disk export vm@night - | gzip` exited 0. The pipe got the 33 bytes of the command's message, and a file named `-` appeared.
`disk import` copied VMDK, VHD, VHDX and VDI files as raw disks, and compressed files too, and exited 0. Only qcow2 was refused.

## Cause

Any path was taken for a raw image file. A raw image has no signature, so nothing can prove that a file is one.

## Fix

- The command line's definition refuses `-` for every argument that is a path, so a new command cannot forget it.
- `import` refuses the signatures of other image formats, compressed files, archives and Paddock's own diffs, and whatever is neither a file nor a block device.
  It fails if the file's length or time has changed by the end, as with a download that still runs.
- `export` refuses a name that ends like one of those formats.

Converting was rejected. `qemu-img` does that well, and a parser of guests' images follows their references to other files.

## Cost

A raw image that looks like another format needs `--raw`. That includes the backup of a disk whose guest has written such a signature. A format that is not in the list still passes.

## Test

`cli/tests/cluster/images.rs`, and `no_command_takes_a_dash_for_a_path`.

## Images that are cut short, and old tar archives

A review of the stated limits listed both. `import` now knows a V7 tar archive by its header's sum, and refuses an image that ends before its partition table does.
An image that was shortened on purpose needs `--raw`. The tests are `a_file_that_is_no_raw_image_is_imported_only_on_the_operator_s_word` and `a_raw_image_that_ends_before_its_partitions_do_is_imported_only_on_the_operator_s_word`.

An independent check of the proof below imported four cut files that it does not cover: a GPT whose protective entry has the largest size, a bare file system, a length within a sector, and a web page in lower case.
`import` now reads the length from a GPT, ext4, XFS, btrfs and ISO 9660 too. A file that ends within a sector was padded, and now needs `--raw` or `--size`.
The test is `a_raw_image_is_refused_if_it_ends_before_its_file_system_or_its_gpt_does_or_within_a_sector`.

The rest has no cure. Every string of bytes is the whole raw image of some disk, so for a damaged file there is a run in which the same file is right, and `import` sees no difference.
`a_raw_image_without_a_partition_table_is_refused_if_it_is_cut_short` is expected to fail.

## Check of the proof

An independent review (model-labelled) has checked the proof, and it holds for changed bytes, and for data that does not state its length. It does not cover a short image of a file system that does state it and that `import` does not know, such as NTFS or FAT.
`import` has since learnt those two and exFAT. Rarer ones remain.

# The CSI node plugin wrote volumes that it should have left alone

## How it showed

Found by independent tests of the drivers, under an emulated Linux.

- A raw volume that was published read-only could be written.
- A disk whose first block was zeroes was formatted, although it had data, such as an ext4 that had lost its superblock.
- A blank volume was formatted in the mode `SINGLE_NODE_READER_ONLY`.
- A plugin that was killed during `mkfs.xfs` left a volume that could be neither mounted nor formatted.

## Cause

Linux ignores a mount's read-only flag for a device's file. One block decided whether a disk was blank, and nothing recorded that a formatting had begun.

## Fix

A read-only raw volume is a read-only loop device. Refusing it would have broken backup tools, and a read-only token or device would also bind the node's other pods.

A disk is blank if its first 64 MiB are zeroes and `blkid` finds nothing. That alone would strand an interrupted `mkfs.ext4`, so the plugin marks the disk's last block meanwhile. XFS has such a mark of its own.
A volume that is only to be read is mounted read-only, and never formatted.

The first version, c0d2406e, believed that mark alone. An independent test of the fix filled a volume with a file of the mark's text, and the next staging formatted it.
The mark now counts only if `blkid` finds nothing. `a_marked_disk_is_formatted_only_if_it_has_no_file_system` shows that.

## Cost

A first staging reads 64 MiB. The loop device has a page cache of its own, so a reader beside a writing pod needs direct I/O to see each write.

## What remains

A disk that has data only after 64 MiB of zeroes counts as blank. The controller could measure the disk instead, but that needs a replica of every slot to answer at each attachment.
So does one that has both lost its superblock and the mark in its last block. A volume that grows between an interrupted `mkfs.ext4` and its repeat is not formatted again, and cannot be staged.

## Test

`the_node_plugin_changes_only_what_it_may`, in `cargo xtask platforms`.
It has an expected failure for what remains.

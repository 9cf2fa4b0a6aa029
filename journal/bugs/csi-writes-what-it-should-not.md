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

At first, a disk was blank if its first 64 MiB were zeroes and `blkid` found nothing. That alone would strand an interrupted `mkfs.ext4`, so the plugin marks the disk's last block meanwhile. XFS has such a mark of its own.
A volume that is only to be read is mounted read-only, and never formatted.

The first version, c0d2406e, believed that mark alone. An independent test of the fix filled a volume with a file of the mark's text, and the next staging formatted it.
The mark now counts only if `blkid` finds nothing. `a_marked_disk_is_formatted_only_if_it_has_no_file_system` shows that.

## The second fix

That version still formatted a disk whose data began after 64 MiB. The same test found that a claim which grew after an interrupted `mkfs.ext4` could not be staged, since its mark was no longer last.
Staging also ran no `fsck`, and left a volume mounted if it could not grow that, as Linux refuses for a file system with recorded errors.

The plugin now reads a disk without a signature from its end, until it finds data. It formats only if there is none, or if that is the mark, which names its own place. It clears a mark that has outlived its `mkfs`.
Reading every new volume would take minutes for each terabyte. So the controller says in the attachment that the state shows no writer ever, and that the replicas have no block.
The plugin then reads only the first 64 MiB, since the kubelet repeats that attachment long after the formatting.

| Other cure | Why not |
| --- | --- |
| Go by the used bytes alone. | One replica of each slot gives them, and it may be behind. |
| Go by the state alone. | Release 0.1.0 flattened clones without leaving a trace. |
| Refuse every disk that was ever opened. | A pod that moves before its first `mkfs` would strand its volume. |

## Loop devices after a restart

A later independent test restarted the plugin in a mount namespace of its own, as its pod has. The plugin then missed its loop devices: a reader did not grow, and a repeated publication gave its number to another volume.
It had gone by the path in sysfs, which reads `/nvme0n1` once that namespace has ended. It now asks the kernel for the device's number, and so does `disk unmap`.

## The script that found it

That script no longer reaches its verdict, for three reasons of its own. Its guest cannot load the module `loop`, which a kubelet needs for every raw volume too. It leaves the device open when its write fails, so the unmount is refused.
And its control expects a blank read-only volume to be formatted. A copy with those three mended passes, and so does its control: both writes fail, and neither disk changes.

## Cost

A first staging reads 64 MiB, or all of a blank disk that was ever opened. An ext4 with errors that `e2fsck -p` cannot mend is no longer mounted.
The loop device has a page cache of its own, so a reader beside a writing pod needs direct I/O to see each write.

## Test

The tests of `format.rs`, `a_node_is_told_that_a_volume_is_unwritten_only_if_nothing_can_have_written_it`, and in `cargo xtask platforms`, `the_node_plugin_changes_only_what_it_may`.

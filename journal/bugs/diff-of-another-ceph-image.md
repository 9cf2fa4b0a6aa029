# `disk apply` took the diff of another image of Ceph

A file of `rbd export-diff` has the names of its two snapshots, the image's size at the second, and the changed ranges. It has no name or id of the image, and no checksum of the old data. So the import has nothing to record that a later diff could be checked against, and no full cure exists.
A fleet that calls all its snapshots `monday` could apply one VM's diff to another VM's disk, unless that disk was larger.

| Option | Why, or why not |
| --- | --- |
| **Refuse a diff that would grow the disk** | A larger image looks just like one that has grown. The operator now grows the disk first, which also deleted the code that spooled such a diff. |
| **Refuse if another disk has a snapshot of that name and size** | [It was first rejected](../moving-in.md), as needing a list of all disks. The API finds snapshots by name. The guide's names are never refused, and others need `--force`. |
| Compare the ids in a partition table or file system that the diff rewrites | VMs from one template share them, and most diffs rewrite none. |

[What remains](../../docs/known-issues/lost-data/diff-of-another-ceph-image.md) is an image of the same size that this cluster has no copy of.

Test: `a_diff_of_ceph_that_may_be_another_image_s_is_refused`.

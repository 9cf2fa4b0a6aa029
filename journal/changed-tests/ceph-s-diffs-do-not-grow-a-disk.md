# The tests of Ceph's diffs grow the disk themselves

`disk apply` [now refuses](../bugs/diff-of-another-ceph-image.md) a diff of `rbd` that would grow its disk, or that fits another disk as well. Two tests relied on both.

- `an_image_of_ceph_is_copied_ahead_and_topped_up_from_files_and_from_pipes` runs `disk grow` before the larger diff, and gives each of its two copies a cluster of its own. It compares the same checksums.
- `a_diff_of_ceph_that_does_not_fit_or_is_cut_short_changes_nothing` showed that a larger diff which is cut short leaves the disk as it was. It now shows that the whole diff does too, and then that the cut one leaves the grown disk as it was.

# A runner backed up a half-imported image of Ceph

Found by outside testing, on real processes.

## How it showed

`rbd export --export-format 2` was imported with the label of a policy. The runner had a turn between two of the image's diffs, and stored an old snapshot's data as the period's only point. An image with 256 snapshots was refused at its last diff.

## Cause

The cluster took any snapshot of an unfinished disk for the end of its copy. So the command made one import and many diffs under a temporary name, and renamed the disk at the end. Between those, the disk was finished. A reader of one of its snapshots could also make the renaming fail, and so cost the whole import.
And each diff had to have room for a snapshot, even the last, which takes none.

## Fix

An import can take snapshots that leave it unfinished (`SnapshotImport`). The temporary name, the renaming and the command's own clean-up are gone. We weighed giving the disk its labels last, but a policy can select by `project`, which the disk needs from the start.
A diff needs room for a snapshot at its start only if it grows the disk. The command looks for that room itself, so that it still refuses early.

## Cost

Such an import needs format 5.

## Test

`an_import_of_ceph_s_snapshots_is_unfinished_between_them_and_leaves_nothing_if_it_is_killed`, `an_import_stays_unfinished_at_its_snapshots_and_is_undone_with_them` and `a_diff_that_takes_no_snapshot_needs_no_room_for_one`.

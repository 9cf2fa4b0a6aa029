# The guide's job made backups that could not be restored

## How it showed

An independent test of the backups removed night 1's snapshot, and ran that night's job again. Nights 2 to 4 exited 0, and none of them restored: "is not what the diff was made from".

## Cause

The repeat took a new snapshot under the old name, and uploaded nothing. The script knew a diff's base only by its name.

## Fix

Each list records its snapshot's checksum. The script makes a diff only if the base has that checksum before and after the export, and a full backup otherwise.
The snapshot's id would not do, since an accepted loss changes a snapshot under its id. The script looks the disk up as `NAME:ID`, so it also writes no list if the name has passed to another disk.

## Cost

Three more calls of the API for each disk. The first night with the new script is a full backup, since old lists have no checksum.

## Test

`the_nightly_job_builds_on_no_snapshot_that_was_taken_again_under_its_name`

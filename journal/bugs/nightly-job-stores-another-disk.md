# The guide's job stored another disk's data after a rename

## How it showed

An independent test of the operator's tools swapped two disks' names while the job was busy with others. It exited 0, and each disk's folder had the other's diff.

## Cause

The job listed names and ids once, and `export` took only a name.

## Fix

`export` and `apply` take `NAME:ID`, as all other commands do, and the job uses that. They open the name first and look the id up afterwards, and an open disk cannot be renamed.
Looking the id up at the script's end, as [an earlier fix](nightly-job-builds-on-another-snapshot.md) does, missed a swap that was undone in time.

## Cost

The job fails for a disk that is renamed meanwhile, and must be run again.

## Test

`a_copy_that_names_its_disk_s_id_takes_no_other_disk_of_that_name`

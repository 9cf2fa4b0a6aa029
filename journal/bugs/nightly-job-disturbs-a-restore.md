# The guide's restore failed beside its nightly job

## How it showed

An independent test of the backups ran both scripts at once. The restore could not rename its draft, since the job was exporting that.

## Cause

Between two diffs the draft is a finished disk, so the job took it for a VM's. It also gave the draft a snapshot of half-restored data, under a name that a later diff could need.

## Fix

The job leaves out the disks that are named like a draft. A label would be simpler to select by, but could not go in one step with the renaming, and a disk that kept it would never be backed up.
A restore that waited for the reader would still get the stray snapshot.

The help of `disk snapshot` named a night `night-0314`. The job needs numbers that rise, so such names would have failed it from each New Year on. The example now has the year.

## Cost

While a draft exists, the job gives one command for each disk.

## Test

*cluster* `a_restore_and_the_nightly_job_succeed_side_by_side` fails without the fix.

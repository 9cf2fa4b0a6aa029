# At 256 snapshots, a job with `--keep` stopped for good

## How it showed

An independent test ran an hourly job with `--keep 256`. Every run after the 256th failed, and so did one with `--keep 24`.

## Cause

Old snapshots were removed only after the new one had been taken, for which there was no room.

## Fix

A disk that has no room first loses the oldest snapshot of the series, if that would go anyway. Only one goes, and never the series' last, because the new snapshot may yet fail.
The first version took the oldest even if a clone kept its layer. That made no room, so each repeat removed another, as a review showed. It now passes such snapshots over.

## Cost

If it does fail, the disk has one snapshot fewer than was asked for until the next run.

## Test

`a_job_goes_on_when_its_disk_has_the_most_snapshots_that_it_may`

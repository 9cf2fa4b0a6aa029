# `--keep` ignored a pool's quota

## How it showed

In outside testing, a nightly `disk snapshot --keep 3` was refused for good once the project's quota in one pool was full. With a large overall quota besides, the command removed two snapshots, and then took none.

## Cause

The API tries the removals on a copy of the state, to see whether the new snapshots would then fit. It compared the result only with the overall quota, and took the lack of one for "does not fit".

## Fix

The trial must fit every quota that the new snapshots count against: the overall one, if there is one, and that of each of their pools.

## Cost

A refused batch adds up the project's disks once more for each pool in which it has a quota.

## Test

`a_nightly_job_makes_room_in_a_pool_s_full_quota_but_removes_nothing_in_vain`.

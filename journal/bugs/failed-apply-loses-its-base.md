# A failed `apply` was never undone once its base had been removed

## How it showed

An independent test of the backups removed `copy@monday` while a piped diff was being applied to `copy`, and then broke the pipe. The disk stayed unfinished, with no snapshot to go back to.

## Cause

Undoing a diff is a roll-back to its base, and nothing kept that snapshot.

## Fix

The API server refuses to remove the base of an unfinished diff, and `--keep` passes it over. An old event's meaning may not change, so the check comes before the proposal.
It has no gap all the same: `apply` opens its disk and then its base before it marks the disk, the check covers that state too, and the command rule refuses a removal if a reader has come since.

## Cost

Removing a snapshot takes one more round through the log. A node of 0.2.0 does not make the check.

## Test

`the_base_of_a_diff_stays_until_that_has_been_applied_or_undone`

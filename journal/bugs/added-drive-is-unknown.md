# The command after `drive add` did not know the drive

## How it showed

In outside testing, about five in six new drives were missing from a `drive list` that followed at once.

## Cause

The node answered as soon as it had opened the drive. The drive proposes its own arrival a moment later.

## Fix

The API's calls for adding and replacing a drive both wait until the log has the drive.

## Cost

The wait ends after five seconds, and the call then succeeds as before, since the drive is configured and joins when it can. Only `--wait` reports a drive that never joins.

## Test

`the_next_command_knows_a_drive_that_was_just_added`. Without the fix it is a race, which the test runs five times.

## What remains

The refusal of a 61st drive still says that there is no such drive.

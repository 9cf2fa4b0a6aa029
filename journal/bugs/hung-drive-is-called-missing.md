# A drive that hung from the node's start was called missing

## How it showed

An expected failure had shown it, and a review found that no document did. Status sent the operator looking for a drive that was there, and its data was recovered only after the grace period.

## Cause

A drive that had not opened yet counted as missing. Opening may rightly take hours, for a blank device, so its whole time cannot be limited.

## Fix

Only the first reads are timed. A drive that has not answered one after ten seconds hangs.

## Cost

One more read at each opening. A drive that answers those, and hangs later in its recovery, is still called missing.

## Test

`a_drive_that_hangs_from_the_start_is_named_as_hanging`

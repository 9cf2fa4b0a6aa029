# An orphan write came back with a drive, after reads had settled that it never happened

## How it showed

A had an orphan write. Its drive went back to before that, and reads returned the older data. A lost power before any heartbeat, and got the later drive back. The orphan write then spread.
Found by the outside check of cdf07e0.

## Cause

A node answered reads before the log knew that its drive had recorded the rejoin. So the drive from before that rejoin was not noticed, and not emptied.

## Fix

A node proposes its watermark as soon as it has rejoined, and answers no read until that is logged.

## Cost

After a rejoin, that node's answers to reads wait for one more log entry.

## Test

`right_although_a_drive_comes_back_with_an_orphan_write_that_an_earlier_rollback_had_hidden`, `right_although_a_blackout_brings_back_a_drive_with_an_orphan_write`

## Attack

By reading only. Reads, the digests of a consistency check and the listings of a comparison all wait for the logged watermark, so an exclusion rests on no drive that could come forward unnoticed. A resync's queries do not wait, but rule nothing out. Nothing was found.

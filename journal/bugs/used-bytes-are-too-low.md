# A disk's used bytes were too low during a catch-up

## How it showed

A review of the journal listed it, and a test on real processes showed it. One replica missed a write, and rejoined while the other two were dead. `disk info` then said that the disk used 0 bytes.

## Cause

The count preferred a drive that had caught up, but fell back to any holder.

## Fix

Only a drive that is `Up`, with a verified seat, counts a slot. Without one, the figure is `unknown`.

The CSI driver took an unknown figure for a disk with data, and would not format that until its next attachment. It now fails the attachment, so that Kubernetes asks again. No test shows that part.

## Cost

The figure is unknown after a blackout or a cold start, until one drive of each of the disk's slots has caught up. A drive that is `Up` and has just missed writes still counts without them, until it has fetched them.

## Test

`a_replica_that_has_not_caught_up_gives_no_figure`

# A node acknowledged writes after it had named its final watermark

## How it showed

A copy of a drive from the middle of a clean stop passed for sound, and gave a stale read.
Found by the outside check of cdf07e0.

## Cause

A goodbye read the watermark when it began, and the replica served until the goodbye was committed, for up to 0.7 s. The log took that watermark as final.

## Fix

The replica first stops serving, and commits that its drive is closed. The process waits for that commit, for at most a second, and only then says goodbye. No logged watermark counts as final.

## Cost

A stop takes one commit longer, or a second if the drive hangs.

## Test

`a_node_acknowledges_nothing_once_it_has_begun_its_goodbye`, `a_node_whose_drive_hangs_stops_although_it_cannot_close_the_drive`

## Attack

By reading: a replica that is closing has no rejoin in effect and begins none, and only the process that booted the drive records it as closed. One that gets the order late closes the drive with its later watermark. Nothing was found.

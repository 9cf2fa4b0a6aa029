# Format 3 could have two writers on record

## How it showed

Random histories under the frozen rules of format 3 sometimes ended with two writers of one disk. The first guess was that only a lying gateway could send those reports.

## Cause

The six histories that we read all had these steps, each of which an honest program takes:

1. A cluster is converted from format 1, which knew only a shortened key of each running VM.
2. Before such a VM reconnects, its disk gets a standby.
3. The VM reconnects with its whole key. That makes way for itself, which promotes the standby, and is then attached as a writer too.

`WatchLosses` ends this, since a whole key then takes over its shortened record. We have not repeated it with the old programs.

| Rules | Histories of 400 entries with two writers, of 20,000 |
| --- | --- |
| format 3, with `WatchLosses` at a random time | 22 |
| format 3, with `WatchLosses` first | 0 |
| format 4 | 0 |

## Fix

The old rules must replay as they are. So the conversion to format 4 keeps the writer whose host serves the disk, and takes the disk from the other.

A first version acted only on two writers. In one of the 22 histories, a later `detach` had removed one and left the other at a host that may not use the disk. The conversion now removes such a writer too.

## Test

`a_disk_that_has_got_two_writers_in_format_3_keeps_the_one_that_is_served_when_the_format_rises`

# Each change of a disk's limits gave it a new burst

## How it showed

In outside testing, a project set 49 and 50 operations a second in turn, under an operator's limit of 50. Its guest made 22,200 writes in ten seconds.

## Cause

New limits began with a full bucket, so that raising a tiny limit would free the disk at once.

## Fix

A bucket keeps its tokens, saved or overdrawn, and counts them at the new rate. A raised limit still frees the disk at once, since the same debt is then paid off sooner.

Reading showed a second way. A closed disk's limiter was forgotten once it was full, and a burst of zero made it full at once. So it is now kept until the longest burst that it has had would be full.

## Cost

A disk whose limit is raised has to save up its larger burst. A project still gets a new burst by renaming a disk or moving it to another gateway, which is the known issue about bursts.

## Test

`no_series_of_limits_lets_more_start_than_the_highest_would`, `a_short_burst_does_not_make_a_spent_allowance_pass_for_full`. `raising_a_tiny_limit_frees_the_disk_at_once` keeps the old reason.

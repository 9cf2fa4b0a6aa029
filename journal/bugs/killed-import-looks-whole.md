# The disk of a killed import or apply looked whole

## How it showed

After SIGKILL the disk was listed and served like any other, and the rest of the image read as zeroes.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

Only the importing process knew that the disk was incomplete.

## Fix

The cluster's state marks the disk as unfinished, from its creation or from the first write of a diff. `paddock disk list` and the API show
the mark. It keeps out every other client, and snapshots. Only the copy that set it clears it, or a rollback.

## Cost

One more entry in the log for each import and apply. A disk with half a diff must be rolled back before it can be opened.

## Test

*cluster* `the_disk_of_a_killed_import_is_shown_as_unfinished_and_serves_nobody`, `a_disk_with_half_a_diff_is_unfinished_until_it_is_rolled_back`

## Attack

By reading only: a take-over, a removal and a rollback between any two steps of the command, and a second client on either side of a migration. Nothing was found.

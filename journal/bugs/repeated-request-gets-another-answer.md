# A repeated request got another answer once its disk had been removed

## How it showed

A repeat of `POST /v1/disks` with the same key answered 404 after the disk was removed. A removal that had found no disk removed a later one when it was repeated.
Found by the outside check of cdf07e0.

## Cause

The answer looked the disk up by name. A refusal by the node itself left no outcome in the log.

## Fix

The outcome names the disk by its id, and a removal keeps the disk's last record for as long as earlier commands are remembered. A node's own refusal goes through the
log. The answer shows the disk as it is at the repeat: keeping each answer whole would add up to 4,096 lists of snapshots to the state.

## Cost

A refusal takes a commit.

## Test

`a_repeat_gets_the_same_answer_after_its_disk_was_removed_and_the_name_reused` and `a_removal_that_found_no_disk_is_not_carried_out_when_it_is_repeated_after_one_was_made`.

## Attack

The fix was read for siblings and races, and its tests were run again. Nothing was found.

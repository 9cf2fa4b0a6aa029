# A change to a name that ends in `previews` was sent as a read

## How it showed

Found by a trial of the operator's tools, on real processes. `disk remove vm@site-previews` waited at its prompt while a job removed that snapshot and took another of the same name. Once confirmed, it deleted the new one. With another name it was refused as `overtaken`.

## Cause

The client took every request whose path ends in `previews` for a read, and sent it without the position by which a change is judged.

## Fix

The three previews mark their requests. The path is no longer looked at.

## Cost

None.

## Test

*cluster* `a_late_removal_spares_a_newer_snapshot_whose_name_ends_like_the_path_of_a_preview`

## Attack

A second trial got no wrong answer from the previews.

# An interrupted `paddock init` could not be repeated

## How it showed

After Ctrl-C at most of its syncs it refused its own leftovers. So did `paddock dev up`.
Found by the outside check of cdf07e0.

## Cause

The log and the keys were written before the file that marks the end.

## Fix

`init` first writes its configuration as a draft, and renames it last. A set-up that finds a draft removes the keys of that very cluster, and its log
if no node has run on it. `dev up` removes such a log too.

## Cost

None

## Test

`an_init_that_is_killed_at_any_of_its_syncs_can_be_repeated` and `a_cluster_whose_making_was_interrupted_before_its_manifest_is_made_anew`

## Attack

By reading: `join` discards a draft too, and keys go only if they are the draft's cluster's. A repeated `init` left [a founder's first note](founder-without-notes-founds-again.md#attack) behind, which is fixed.

With the draft left in place, `an_init_that_is_killed_at_any_of_its_syncs_can_be_repeated` fails. With the first note left, so does `an_init_that_is_repeated_removes_the_first_note_of_the_interrupted_one`.

# A second `scrub` hid the damage that the first had found

## How it showed

A scrub had found 32 damaged blocks when another of the same node began. Both said that they found no damage, since the blocks had been repaired. Found by an attack on [the fix of `scrub`](scrub-gives-a-false-all-clear.md).

## Cause

Each start reset the node's counts, and the command kept only the last answer.

## Fix

A running pass that is begun anew keeps its count of damage. One that has ended adds it to `earlier_damaged_blocks`, so that a command which has yet to ask for the result still learns of it.

## Cost

`GET /self/scrub` has that new field. A block that two overlapping scrubs both find counts twice.

## Test

`a_scrub_that_is_begun_anew_still_counts_the_damage_that_it_had_found`, `damage_counts_although_another_scrub_has_begun_before_it_was_seen`

## Attack

On real processes at 75304a6d, a scrub reported all 32 damaged blocks when one or six others overlapped it, and when two followed it while its command was suspended.
If the node also restarted before those two, the suspended command said that it had found no damage, although the blocks had needed repair. The trial reported that.

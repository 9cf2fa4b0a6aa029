# A corrupt log needed `force-quorum` if the blackout came just after an event

## How it showed

In [a trial of another fix](corrupt-log-loses-its-claim.md#attack), with three real nodes. A review of the journal listed it, and a consensus test confirmed it.

## Cause

The damaged file's claim named the last entry, which no file yet called committed. Its voter could not fetch that, so its replies did not count, and each of the other two needed them.

## Fix

Such a voter sends its claim with its reply. The asker counts the reply if its own log has that entry, or a whole log that it has heard of ends in it. The reply is then the one that the voter would give after copying the entries.

To count every claim is [known to be wrong](../voter-recovery.md#five-ways-to-get-it-wrong), since the lost entries may have changed the voters. Here the asker knows those entries, or their change of voters.

The first version also sent a claim that came from a note. That looks as safe. But `a_forced_voter_with_a_lost_log_never_helps_to_undo_what_another_has_shown_it` then no longer reached its forced quorum, so that case still waits.

## What remains

If the corrupt log alone had the entry, three voters still wait. One of the others may have acknowledged it, and have an old drive.

## Cost

One message, which needs format 3.

## Test

`a_corrupt_log_needs_no_operator_although_the_blackout_came_just_after_an_event`

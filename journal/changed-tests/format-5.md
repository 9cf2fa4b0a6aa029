# Tests that expected the rise to end at format 4

Three tests let a cluster rise by itself, and expected format 4, which was the newest. They now expect the newest format, and check the rest as before.

- `a_forced_quorum_raises_the_format_and_gives_changes_up_only_if_most_logs_are_missing`, which now also begins in format 5
- `changes_are_given_up_although_the_voters_lose_power_just_after_they_were_forced`
- the story of `tools/sim/tests/stories/formats.rs` about a paused gateway

`event_logs_keep_the_version_of_format_3_until_the_format_rises` likewise expects version 12 of the log after the rise, and not 11.

# Tests that expected the rise to end at format 4

Two tests let a cluster rise by itself, and expected format 4, which was the newest. They check the rest as before.

- The story of `tools/sim/tests/stories/formats.rs` about a paused gateway now expects the newest format.
- `event_logs_keep_the_version_of_format_3_until_the_format_rises` expects version 12 of the log after the rise, and not 11.

The two tests of a forced rise in `lost_changes.rs` were changed in the same way, without being run, and that was a wrong guess: a forced quorum raises the format only to 4. [They expect that again](learned-addresses.md).
An independent review found all four as strict as before.

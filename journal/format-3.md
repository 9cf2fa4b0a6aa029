**Superseded in part by [format 4](format-4.md).** It replaces `additions.rs`, and the rule for whom a rise waits.

# Format 3

## The problem

Several fixes change what an event does, or must remember something in the replicated state. A stored log must replay to the same state,
and a cluster of 0.2.0 must roll to the new program under load. The gate had never been used between two real programs.

## The gate's number

The gate of 0.2.0 says 1, although its data is format 2, which came by a conversion. Going to 2 would have given that number two meanings, so the gate goes from 1 to 3.

## Adding to the state

| Option | Outcome |
| --- | --- |
| Copy the types of format 2, and convert at the rise, as for format 1. | Not built. That copy has thousands of lines, and a mixed cluster would have to write it too. |
| Append fields, and take missing bytes for empty ones. | Not built. The state lies in the middle of a snapshot, so no bytes are missing. |
| Append a list of tables, each with its kind, once the state's own format says 3. | Chosen. Until the rise the bytes are those of 0.2.0, and a later fix adds a kind without another rise. |

## The event log's version

The first guess was that an old program reads `Settings::format`, and stops. It does so only if it can decode the file.
By its source, 0.2.0 takes a frame with an unknown event or refusal for damage, and writes the file again without the rest.
Going back on every node would so have dropped committed events. It does refuse a later version in the header.
So the write that first holds the rise replaces the file, with version 10. Until then the file keeps version 9, and `hold_format` keeps the way back open.

## Cost

Each node writes one more snapshot, at the rise. Until the rise, old events keep their old faults.

## Tests

`event_logs_keep_the_version_of_format_2_until_the_format_rises`, and `a_state_survives_its_encoding_and_has_the_bytes_of_format_2_until_the_format_rises`.

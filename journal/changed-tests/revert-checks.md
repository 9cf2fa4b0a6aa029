# Five stories that counted on a hastened heartbeat

A link's first request used to hasten a heartbeat, which also put off the next regular one. It now causes [a revert check](../revert-checks.md), which does not.
Five stories needed a whole interval without a heartbeat, and had it only because their first request had come at the right moment. Each now asks for that heartbeat by name. No limit or assertion has changed.

- **`two_losers`** in `old_drives/floors.rs`, for four stories in which two drives lose 48 to 300 writes. The voters must not have heard of the writes, or the loss is found without any floor and the slot stays stalled.
- **`a_read_waits_for_a_write_that_was_admitted_under_what_has_since_become_an_alias`** sends `AwaitHeartbeat` where it sent `Ping`. A heartbeat that reports the hung drive leads to an epoch, and the story's own request is then refused as stale.

Three mutants then survived. `anti_entropy_adds_no_heartbeats_at_the_pace_of_a_thousand_nodes` now allows 5% more traffic, where it allowed 25.
`voter_ignores_a_logged_heartbeat` also takes the logged id out of a revert check, and `report_waits_for_repairs` also puts repairs back into the queue of the levellings. Their stories are unchanged.

## Review

By an independent reader, who ran nothing. The five stories are as strict. `two_losers` asks for the heartbeat for all its callers, and before their copies are taken, so each still loses only what the voters have not heard.
One assertion of the alias story's setup has changed with its request, from `is_done` to `!is_refusal`. Its verdict is the same.

The limit of anti-entropy is stricter. **The two mutants that have gained an edit are weaker,** since each is now caught only with a further guard removed.
So no story shows that a heartbeat's own check of the logged id is needed. Keeping new links from the reverted node in that story would restore it, without the added edit.

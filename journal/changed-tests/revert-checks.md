# Five stories that counted on a hastened heartbeat

A link's first request used to hasten a heartbeat, which also put off the next regular one. It now causes [a revert check](../revert-checks.md), which does not.
Five stories needed a whole interval without a heartbeat, and had it only because their first request had come at the right moment. Each now asks for that heartbeat by name. No limit or assertion has changed.

- **`two_losers`** in `old_drives/floors.rs`, for four stories in which two drives lose 48 to 300 writes. The voters must not have heard of the writes, or the loss is found without any floor and the slot stays stalled.
- **`a_read_waits_for_a_write_that_was_admitted_under_what_has_since_become_an_alias`** sends `AwaitHeartbeat` where it sent `Ping`. A heartbeat that reports the hung drive leads to an epoch, and the story's own request is then refused as stale.

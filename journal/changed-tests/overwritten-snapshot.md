# Changed test: a write that missed the snapshot's layer

`a_store_that_wrote_into_a_snapshot_whose_removal_was_given_up_loses_its_seats` failed when resyncs began to share heartbeats, which changed the order of the simulator's messages.

Its helper `remove_and_overwrite` began the guest's write as soon as the log had the snapshot's removal. One replica got the write before that entry, and stored it under the former top layer's id.
So it had written nothing into the snapshot, had recorded no entry, and rightly kept its seat.

The helper now lets the entry spread first. It also asserts that each writer has the write, and nothing under an alias. Without the wait, that assertion fails in the same run. No other assertion has changed.

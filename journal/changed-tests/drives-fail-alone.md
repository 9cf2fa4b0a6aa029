# Tests that changed when drives began to fail alone

Each keeps its fault, and all that it asserted about data.

| Test | Change | Why |
| --- | --- | --- |
| `a_drive_whose_writes_fail_stops_and_says_why_and_the_guest_notices_nothing`, and both of `as_root_a_drive_stops_when_its_device_loses_its_size` | They wait until status counts a failed drive. They waited for the process to end, or for its node to be away. | The process no longer ends. |
| `a_store_that_is_truncated_stops_and_is_rebuilt_and_a_log_is_written_again` | It waits for a rejoin with data missing. It waited for the node to be away, and started it again. | The node opens the store again by itself. |
| `a_peer_notices_nothing_when_its_link_changes_loops`, and the tests of `data/load.rs` | Deleted. | Links no longer move between threads. |
| `a_voter_whose_event_log_hangs_loses_its_vote_and_keeps_other_zones_from_stopping_as_root` | It waits until the voter is silent. It waited for the node to be away. | A slow log no longer costs the lease. |
| `as_root_a_blank_device_in_a_dead_one_s_bay_replaces_it_by_itself_or_at_once_when_told` | It empties the image once more after the drive has failed. | It failed once, when the node refused the device as not blank. A write between `truncate` and `losetup` extends the image again. |
| `a_drive_that_is_wiped_is_filled_by_itself_whether_or_not_its_node_runs` | It punches the whole store out under its node, and deletes another while the node is stopped. Its first draft truncated the store, and awaited a reopening. | Under load the truncation was never seen as one, presumably because a write restored the size first. The store was scrubbed instead. |

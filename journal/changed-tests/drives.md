# Tests that changed with many drives

| Test | Change | Why the test was wrong |
| --- | --- | --- |
| `files_stay_bounded_and_a_node_away_longer_than_the_log_still_rejoins` | The bound is 5,100 bytes, and was 5,000. | The file holds a snapshot, which has gained three drives' records of about 35 bytes each. It reached 5,026 bytes. The room for entries is as before. [A review](review-after-19ad37d0.md) has restored 5,000. |
| The two stories of `read_beside_a_repair_that_undoes_a_spread_orphan` | They wait for the restarted gateway's hello before they begin the migration. | If the hello was logged after the operator had looked, the command was rightly refused as overtaken, and the story never came to its fault. Its faults and assertions are as before. |
| `a_wave_of_thirty_among_six_hundred…`, `a_join_storm_is_one_quick_rebalance…`, `write_beside_a_rebalance`, `after_a_blackout`, `nodes_that_are_falsely_reported_gone…`, `a_disk_that_grows_while_slots_are_stalled…` | Their disks are larger, or twice as many. | Stripes of 8 halved the slots that these tests were sized by. They have as many as before. |
| `a_batch_of_the_largest_disks…`, `growing_into_new_slots_makes_no_epoch`, `with_two_zones_left…`, `the_changes_since_a_snapshot_are_those…`, the status transcript, and the audit's count of slots in use | Numbers of slots are halved. | The same. |

Two stories failed after a change of timing, and the product changed instead. Anti-entropy rested for so long that it missed a late peer's prompt moments.
A scrub's random start missed one object in 30 restarts, as it would one time in twenty.

`maintenance_is_refused_while_a_node_is_silent_that_shares_the_zone_and_still_shares_slots` failed with stripes of 8, because n1 and n4 no longer shared a slot,
so the wave was rightly approved. It has 16 slots again, and picks a node that does share one.

`scrub_across_a_restart` failed to pause its command in time on an idle machine. It relied on a scrub being slow beside guests, which ended with the pacer's constant rates.
It now slows the scrub by `recovery cap`. The fault and the assertions are unchanged.

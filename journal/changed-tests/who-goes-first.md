# Tests that changed when the drives began to decide who goes first

No fault test changed. [The design](../who-goes-first.md) deleted the gateway's classifier and its window, with their interfaces.

| Was | Is |
| --- | --- |
| the story `a_busy_disk_keeps_to_its_window_only_while_a_quiet_one_is_in_use` | `a_busy_disk_keeps_to_its_window_only_while_a_quiet_one_on_any_host_uses_its_drives`, with the same counts. The quiet disk is on another host, and one request of it must now throttle nobody. |
| the classifier's tests of a stall and of an hour of slowness, and `a_popular_disk_works_off_a_long_hiccup_at_full_depth` | `a_disk_gives_way_neither_while_it_works_off_a_stall_nor_below_its_usual_rate` |
| `a_request_larger_than_the_shared_window_is_throttled_at_once_but_not_for_its_own_disk` | `a_huge_request_makes_a_quiet_disk_busy_at_once_and_light_use_makes_it_quiet_again`. A disk that has just been quiet can now give way to itself, for the second in which its drives remember that. |
| the pacer's `the_window_fills_a_path_of_any_length_and_keeps_its_queue_short` | `the_window_fills_a_path_and_keeps_its_queue_short_also_when_the_path_changes`. Its bound on the queue is a third of the path and two pages, instead of six pages: tighter on short paths, and looser on long ones. |
| the tests of short gaps, of writes that are slow to arrive, and of a quiet disk whose requests pile up | Deleted with the periods that they were about. |

The pacer's test of its rests was deleted by mistake. The commit "Do not take a slowed disk for an idle one" restores it unchanged.

The simulator draws the new bounds in place of the old ones, with as many draws.

# Tests that changed when carriers began to take small requests

No fault test changed. [The entry](../gateway-path.md) has the figures.

| Was | Is |
| --- | --- |
| `neither_short_bursts_nor_one_disk_s_small_requests_get_further_threads` | `neither_short_bursts_nor_lone_requests_get_further_threads`. The rule itself has changed: a deep queue of small requests now gets carriers, and one large request at a time gets none. |

Three mutants got stronger stories. No assertion was removed, and each mutant was seen to fail its story.

| Mutant | Change |
| --- | --- |
| `transfer_lists_objects_of_one_replica` | Its story now also lists all objects in one page. With pages of one, it depended on who answered first. |
| `successor_overlooks_a_destination_s_read` | It has a new story, in which the migration is cancelled. In the old one, which stays, a pending drain refused the write too. |
| `slices_are_answered_out_of_order` | It has a new story that reads both whole and in pieces, and `slices_land_in_the_wrong_place` breaks the second way. |

## Review

By an independent reader, who ran nothing. The unit test is as strict for the new rule. The bursts now run with one request, which changes nothing, since a thread with four active workers never gets carriers.
The three stories only add cases, and each mutant of slices now has one edit.

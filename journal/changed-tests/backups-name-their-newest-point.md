# Tests that changed with the cures of the backups' store and groups

The author of the change wrote this. No limit, timing, workload or seed changed.

| Test | The change |
| --- | --- |
| two that count a store's objects | They count one more, the disk's object under `_newest`. |
| those that promote a mirror without its store | Their copy of the configuration has mode 0600. |
| `a_group_whose_disks_came_back_one_by_one_is_not_restored_in_part` | It gets the one disk with `--without`, and not with `--at`. That moment lacks a disk of the previous one, so `--at` alone is now refused too. |

A tester checked these changes, and judged the first two as strict as before. The third no longer ran the refusal's own advice, and did not assert that `--at` alone is refused. It now does both.

Those two tests, and `every_command_outlasts_a_store_that_spoils_each_first_answer_or_cuts_its_listings`, have since come to count one more object, the cluster's record under `_clusters`.

# Tests that changed because each point has a receipt

One who did not write these changes has compared each with the earlier test. No limit, timing, workload or seed changed.

| Test | The change | Verdict |
| --- | --- | --- |
| `damage_to_any_object_is_named_and_gives_neither_a_disk_nor_an_earlier_point` | It also deletes the newest manifest, and harms no receipt. | Stricter for every object that it had. No test harms a receipt. |
| three that count a store's objects | They count one more for each point, or leave receipts out. | As strict. In the one that kills a runner, the list of points shows a receipt that is left over. |
| `no_diff_builds_on_a_snapshot_that_was_taken_again_under_its_name_or_on_a_deleted_point` | It deletes the receipt with the manifest. | As strict for a point that is gone. It no longer covers a runner that finds a receipt without its manifest. |

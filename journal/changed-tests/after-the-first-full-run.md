# Tests that failed in the first full run on seats and the page store

| Test | Why it failed | What changed |
| --- | --- | --- |
| `a_small_month_loses_nothing_moves_nothing_needlessly_and_ends_on_one_history` | Old copies made their offers after a rebalance had settled, and those bytes counted as a move. | The system: an offer counts as repair. |
| `a_node_that_cannot_save_its_heartbeats_at_a_clean_stop_is_verified_after_a_reboot` | The node's seats were levelled away when it left, so it returned by a fill, and had nothing to verify. | All three nodes stop, so it keeps its seats. The test also asserts that nothing was verified before. |
| `a_folder_that_takes_the_place_of_the_log_s_is_never_written_to` | It appended to a displaced log, which the log refuses by design. It had never passed with that rule. | It expects the refusal, and the append once the folder is back. |
| `every_backend_keeps_what_was_answered_when_the_drive_is_cut_off_in_the_middle_of_writes_as_root` | Opening the store gave `EIO` once. A mount namespace that another program makes keeps the crashed file system alive across the remount. We reproduced that by hand, but cannot prove that it was this run's cause. | The test mounts in a namespace of its own. |
| `the_api_s_description_has_the_body_of_every_request_that_takes_one` | The new recovery request takes no body. | It is listed. |

A second reader (model-labelled) found these as strict, and [the snapshot's](snapshot-beside-an-absent-zone.md) too, but for one. The test of the heartbeats did not show which of the three nodes was verified. `paddock epochs` now names the drive, and the test asserts that it is that one alone.

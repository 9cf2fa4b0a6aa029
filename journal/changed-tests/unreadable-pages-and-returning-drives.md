# Tests that changed with unreadable table pages and returning drives

| Test | Why it was wrong | What is as strict now |
| --- | --- | --- |
| `a_table_page_that_stays_unreadable_costs_only_its_own_blocks` | It expected the store to give the page up by itself, which was the bug. | The read still fails and the slot is still listed. The page goes when a rebuild asks for that, and the same checks of what is left follow. |
| `a_node_that_is_killed_in_the_moment_of_its_rejoin_waits_for_its_verifier` | It showed a wait that is gone. | `a_node_that_ends_in_the_moment_of_its_rejoin_stays_verified` stages the same, and reads the same data without the wait. |
| `right_although_the_old_drive_is_from_an_earlier_clean_stop` | It checked that its rollback went unnoticed. A write now waits for the rejoin to be in the log, so that rollback is always noticed. | It checks that the drive is not trusted. The read is unchanged. |
| `a_blackout_adds_little_to_the_state_and_its_rejoins_count_as_work`, `a_drive_that_rejoins_wiped_in_one_entry_*`, and four tests in `core/membership/tests/loss.rs` | Their nodes never reported a watermark, so they count as never having served, and need no verifier. | The nodes report one first, as real ones do. No assertion changed. |
| The mutant `earlier_clean_stop_proves_drive` | Its story's rollback is now noticed whatever the proof says. | `a_note_of_an_earlier_rejoin_proves_nothing` checks the same condition. |
| `a_write_that_only_two_replacement_drives_had_is_not_lost_silently_when_the_first_ones_are_put_back` | It had two untrusted replicas acknowledge a write, which they now refuse. | `two_replacement_drives_acknowledge_no_write_before_the_first_ones_are_put_back` stages the same. The write waits, and is read back once it has been acknowledged. |
| The stories in `unreadable_stamps.rs` | Nothing was wrong. | They have a fourth node, so that a slot can move. No assertion changed. |

## Review

Each change was read in its diff.

- **The table page:** as strict. The same checks of what is left follow, after a loss of power.
- **The kill in the moment of a rejoin:** stricter, with three endings. It kills at one instant only, and missed [a later one](../bugs/kill-while-a-rejoin-is-recorded.md). A new story tries 39.
- **The earlier clean stop, and its mutant:** as strict, since the read is unchanged and `a_note_of_an_earlier_rejoin_proves_nothing` has the condition.
- **The six tests of the state:** they only log the watermarks that real nodes log. No assertion changed.
- **The two replacement drives:** as strict. The write must now wait, and be read back. The old case, in which two replacements are alone with a write, still arises after an accepted loss.
  `drives_that_are_put_back_after_an_accepted_loss_do_not_end_the_next_one` now checks it.

The fourth node in `unreadable_stamps.rs` was the review's own change. A second review found that it is the only existing line of staging that differs, and that no assertion does.

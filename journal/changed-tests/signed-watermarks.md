# Tests that changed with signed watermarks

[Signed watermarks](../signed-watermarks.md) cured several expected failures. The loss now stalls its slot, where those tests had hoped for `EIO`. Each new test demands that the slot is lost, and that another host's read gets no answer.

| Was an expected failure | Is |
| --- | --- |
| `a_lost_write_gives_an_error_elsewhere_although_its_gateway_is_fenced_just_after_the_close` | `a_lost_write_is_noticed_although_its_gateway_is_fenced_while_both_drives_are_down` |
| `every_lost_write_gives_an_error_although_its_gateway_is_fenced_while_it_awaits_both_drives` | `lost_writes_are_noticed_although_their_gateway_is_fenced_while_it_awaits_both_drives` |
| `every_lost_write_gives_an_error_although_its_gateway_is_stopped_with_no_room_for_floors` | `lost_writes_are_noticed_although_their_gateway_is_stopped_with_no_room_for_floors` |

`two_drives_do_not_lose_a_write_unnoticed_in_a_blackout_just_after_a_close` now waits until the disk is detached. Before, the power failed at the instant of the close, when the gateway had sent nothing. That is the run of `older_data_is_read_if_both_drives_that_acknowledged_a_write_lose_it_unnoticed`, which stays an expected failure.

Four stories need a drive to go back unnoticed after a snapshot, a close or a take-over. Format 4 notices that, so they now run in format 3, and are otherwise unchanged:
`a_read_does_not_count_on_a_resync_that_a_coalesce_has_overtaken`, `a_drive_that_has_gone_back_does_not_make_a_hole_of_what_it_has_lost`, `a_discard_is_not_undone_by_the_last_copy_of_a_write_that_a_drive_lost_unnoticed` and `a_recovery_still_ends_the_error_once_its_disk_has_been_removed_and_restored`.

`a_flattened_clone_s_lost_write_gives_an_error_on_its_host_until_it_is_overwritten` pinned a cost that [format 4 no longer has](../bugs/flattening-brings-back-an-ended-floor.md). It now runs in format 3.
In format 4, `an_accepted_loss_ends_the_floors_of_a_flattened_clone_as_of_any_disk` stages the same, and demands what other hosts and the simulator's check expect: the data that is left.

## Review

Somebody who did not write these changes has read each against the test that it replaces.

- The three cured tests are stricter, since they were expected to fail. A stalled slot costs more than `EIO`, and gives no wrong answer.
- The blackout after a close is narrower. The moment between the close and the detachment now has no test of its own, only the expected failure named above.
- The four stories in format 3 assert what they did. Their rules still matter in format 4, when a gateway dies with the drives, and no story stages them there.
- `an_accepted_loss_ends_the_floors_of_a_flattened_clone_as_of_any_disk` took any data. It now demands zeroes: the flattening had ended, and the remaining drive had missed it.
- `three_drives_do_not_lose_a_write_unnoticed_before_the_heartbeats_that_a_plain_close_asks_for` is missing above. It was an expected failure, and now passes with the same assertion.

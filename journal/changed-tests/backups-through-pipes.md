# Tests that changed when backups began to go through pipes

A copy's requests went from 16 MiB, one at a time, to 1 MiB with several in flight. The images in `copies.rs` are sized in requests, and shrank with them.

| Test | Change |
| --- | --- |
| `a_diff_whose_file_is_overwritten_by_another_after_its_check_takes_no_snapshot` | It failed: `apply` had read both records of the right diff before the file was overwritten, and rightly succeeded. The diff now has 20 MiB again, so the throttle holds the command before the end. It expects the disk at its base, where it expected an unfinished one. |
| `the_disk_of_an_import_serves_nobody_and_goes_if_the_import_is_killed`, `a_disk_with_half_a_diff_serves_nobody_and_is_rolled_back_if_the_command_is_killed` | They check the refusals before the kill, and that the cluster undoes the copy after it. |
| `an_import_that_was_written_before_a_loss_was_accepted_is_not_finished_after_it` | The refusal is now that the disk is gone. |
| `what_is_no_file_block_device_or_pipe_is_not_imported`, `an_export_does_not_go_under_the_name_of_another_format`, `no_command_takes_a_dash_for_a_path` | They lost the cases that refused pipes. |
| The unit tests and the fuzz target of `runtime/diff` | Their records are whole blocks, since the reader now takes no others. No release has written others. |

## Long requests in the simulator

With the new feature `long-requests`, a discard or a status begins long before the sectors that are checked. Seeds 409, 645, 658, 1411, 3585 and 3888 then failed in the healing phase.
Each waited in one of those earlier slots, for a verification beside a hung node or for a fill that does not fit. Both waits are excused if the request touches such a slot, but `awaits_only` and
`may_await_space` looked only at the checked sectors. They now look at the whole request. For every other request that is the same.

# Tests that changed because `wait` fails with lost blocks

| Test | Why it would fail | What is now as strict |
| --- | --- | --- |
| audit `lost_blocks_outlast_a_coalesce` | It asked `wait` to succeed while two blocks were lost, which was [the bug](../bugs/wait-passes-with-lost-blocks.md). | At that point it asks that status names a lost block, and that `wait` says that all else has settled. The epochs are compared as before. |

Checked by a review that had no part in the change. The test was wrong, since it required the false success. Its replacement is as strict: `wait` gives that answer only if every node is up,
every voter votes, and no slot is degraded or moving. It adds that status must name the loss, and all later steps are the same. The scenario passed twice on real processes.

## After only a forced removal gave up a last good copy

The first two were changed with [the fix](../bugs/removal-gives-up-the-last-good-copy.md), before they failed. The third was written meanwhile, and failed once. No limit, timing, workload or seed changed.

| Test | Why it would fail | What is now as strict |
| --- | --- | --- |
| `a_move_that_waits_for_the_last_good_copy_ends_once_its_node_is_removed` | It stood for `node remove --force`, which the log could not tell from a plain removal. | It gives the forced command, and checks the same. |
| The simulated operator's last resort | The same. | It forces the removal under the same condition, which comes from the drives, also for a destroyed node that was removed before. The removals among the faults are not forced. |
| `moves_that_wait_for_last_good_copies_hold_up_no_other_slot` | Its last step stood for `node remove --force` too. | It gives the forced command. What it expects to fail is unchanged. |

### Review

By a review that had no part in the change. All three were made wrong by the fix's recorded cost, and are as strict. What a removal without force now does has two stories of its own.
The operator may now also force a removal that it has made before. The node's drive must still be destroyed, and both other drives must lack a good copy. In random runs, that is the only `node remove --force`.

The fix's tests were run with its parts undone, one at a time:

| Undone | What failed |
| --- | --- |
| The server's refusal | `a_stopped_node_that_may_have_the_last_good_copy_is_given_up_only_by_force`, at the command, and without that step at the request to the API |
| Only force gives a node up | Both new stories, and `status_says_that_a_move_may_wait_for_a_node_that_is_out_while_another_copy_is_damaged` |
| The advice of `NODES_OUT` | That last test |
| A rejoin ends the consent, or a cancellation does | `a_forced_removal_gives_a_node_up_only_until_it_rejoins_or_the_removal_is_cancelled`, for each |
| A removal draws a serial | `a_removed_node_stays_gone_with_a_credential_that_the_log_never_saw_and_returns_with_a_new_token` |

The simulator's checks of the log, and the fuzzer's list of harmless commands, treat the new `RemoveNode` just as the removal that it replaces.

## After a drive that has missed no check began to keep its slots

With [that fix](../bugs/put-back-drive-is-emptied-for-nothing.md), three stories no longer reached an emptied slot, so each gained a take-over. Their assertions are the same.

| Story | Its scene without a take-over |
| --- | --- |
| `a_slot_waits_for_a_drive_that_was_put_back_and_failed_its_reads_although_its_node_is_then_out` | `a_slot_waits_for_a_drive_that_has_missed_no_check_and_failed_its_reads_although_its_node_is_then_out` |
| `a_replaced_drive_that_is_put_back_keeps_the_last_good_copy_beside_a_replica_that_missed_the_write` | `a_replaced_drive_that_has_missed_no_check_keeps_the_last_good_copy_beside_a_replica_that_missed_the_write` |
| `a_replaced_drive_keeps_more_last_good_copies_than_one_list_holds_beside_a_replica_that_missed_them`, which is expected to fail | `a_replaced_drive_that_has_missed_no_check_keeps_more_last_good_copies_than_one_list_holds` |

### Review

By a review that had no part in the change. The take-overs are needed: if an emptied drive saves no block, the first two stories fail with them, and pass without.
But the former scenes of those two were right as they were, and had been dropped. They are back, with the same steps, and pass.

The story of a lost block during a coalesce is no longer expected to fail. It keeps its steps, and also requires that the block stays listed, and that no slot stays degraded.

# A review of the changes from 81323db2 to e61fb9a5

By a review that had no part in them, and only by reading: no test, seed or mutant was run. It covers every existing test whose body changed, and every change in `tools/sim`.

## Weaker

| Change | Verdict | What would be as strict |
| --- | --- | --- |
| [The trial beside a hung replica](simulator.md#after-the-long-run-at-81323db2) | The check was wrong, but the replacement is weaker. It excuses any stall, whatever its cause, if the voters lack a majority at that moment. The rest of the trial is skipped, and no total counts that. | Count it, force the quorum, and make the trial again with no excuse, as beside a paused node. |
| The right to `force-quorum`, in the same row | Justified, and a little wide. It does not ask for how long the wiped voter had failed to recover beside a majority. So a stuck recovery passes if a second voter then loses power. | Close the loss once that voter has run beside a majority for the usual timeout. |
| Not listed: the check of claims, in e7fc1bbf | `accept-loss` may now end a disk's claim if the other replicas' lists of damage are merely full. The fix needs that. But the check asks the state's own function, so it cannot notice if that names too many disks. | Work the condition out in the check, from the lists or the drives. |

## Right before, and failed on a real fault

| Change | Verdict |
| --- | --- |
| [`a_copy_from_an_earlier_clean_stop_*`](returning-drives.md) | It depended on a coin, but its failure was [a real bug](../bugs/older-copy-spoils-the-return-of-a-drive.md), for which no fix was tried. Every assertion is kept, and an expected failure shows the bug. That one kills the process, so no story has the clean stop that first failed. |
| [Writes that both drives lost, at a handover](simulator.md#after-the-long-run-at-81323db2) | The stale read was real, and a third copy existed until the handover. The excuse is wider by just that case, is proved from the drives, and needs two unnoticed losses. Such runs are counted apart, and [the bug](../bugs/both-drives-lose-a-write.md#during-a-move) is open, with an expected failure. |

## As strict, or stricter

| Change | Verdict |
| --- | --- |
| The record of lost verifiers | The check was wrong. The wait must still be justified, and the successor must have lost data to a fault. |
| [`FullUntilPruned`, and the wait for a coalesce](coalescing-in-a-full-cluster.md#the-simulator-and-the-overwrite-that-waits) | Confirmed. Only the aim `production-timers` has the real wait, of four leases. |
| [The three stories that delete the voters' notes](old-drives.md#voters-that-save-what-they-hear) | Confirmed. That restores their earlier case, and no assertion has changed. |
| [Withdrawn requests and restarted proxies](migrations-and-evictions.md#changed-with-the-fixes-for-withdrawn-requests-and-restarted-proxies) | Confirmed. The simulator's checks only follow the event's new shape. They do not know of a withdrawal, so seeds would not notice one that is left out. |
| [Stories whose mutants survived](mutants.md) | Confirmed. Nine mutants name another story, and the former ones remain. The story of the flood now reaches the store's queue, but no longer floods a new link. |

## Not listed until now

All of these are as strict or stricter, and none is recorded as having failed.

| Test | Change |
| --- | --- |
| `a_node_that_is_behind_and_can_reach_a_voter_shows_a_revoked_admin_no_list_of_revocations`, `a_node_that_knows_of_a_revocation_gets_no_false_entries_*` | No longer expected to fail. The steps are the same. |
| `a_reverted_node_is_not_trusted_although_the_voters_restart_before_*`, `the_operator_can_accept_a_copy_that_nobody_can_confirm_*`, `no_barrier_waits_behind_any_number_of_new_disks_*` | The same, and each has one more case. The second also goes on to read the block. |
| The lies in `revoked_nodes.rs` | They carry their link's serial, as in the daemon. Neither the other consensus tests nor the simulator set it, so no seed reaches that guard. |
| `an_old_drive_and_a_replaced_host_cannot_tell_*` | It also runs with a loss of power. |
| `one_pass_serves_all_rejoins_of_an_entry_*` | It begins with a real entry, and not with the result. |
| The stores' `a_damaged_block_keeps_its_stamp_*` | It has one more assertion. |
| The stories of a coalesce beside a full replica | They read every block at the end, and not only the last. |
| `one_sequence_of_entries_survives_random_faults`, `no_disk_is_made_while_the_founder_is_the_only_voter`, `reads_that_wait_for_a_verification_do_not_keep_*` | Each shares its body with a new test. Its own run is the same. |

# Tests that changed with seats

[The decision](../seats.md) explains each change of behaviour. Many other tests were only renamed, since they spoke of verifiers, trust or rebuilds.

| Test, by its former name | What changed |
| --- | --- |
| Four stories of `with_a_verifier_that_cannot_be_rebuilt`, and `a_replica_with_no_space_to_be_rebuilt…` | No rebuild takes stamps alone. One story now shows that a drive whose fill does not fit counts in no quorum. |
| `right_although_the_last_data_is_wiped…`, `a_rebuild_that_has_only_its_stamps…` | The same faults. The slot is reported lost, or the dead drive is replaced. |
| `a_blackout_while_the_verifier_is_being_rebuilt…`, `right_although_the_last_copy_is_on_a_replica_that_is_being_rebuilt`, `a_drive_that_is_put_back_waits_for_the_one_that_shared…`, `drives_that_are_put_back_keep_what_was_sealed…`, `a_drive_that_was_put_back_keeps_a_write…` | A lost seat acknowledges no write. They now let the write wait, and check the same data. |
| `an_old_drive_that_a_heartbeat_exposes…` | Deleted: its write can no longer be acknowledged. Two noticed losses are in `a_slot_that_lost_two_copies…`. |
| `a_blackout_before_the_first_commit_of_a_replaced_store…` | A lost seat beside an unverified one waits for the operator. The data is kept. |
| `an_unverified_copy_is_no_source…`, `a_verifier_that_lost_its_drive_in_the_blackout…` | Beside a vacant seat the acceptance cuts the guest off. The first runs both cases. |
| `after_a_forced_quorum_drives_that_were_stopped_cleanly…`, `a_snapshot_whose_removal_was_given_up_does_not_show…` | An acceptance after a forced quorum always cuts clients off, and marks snapshots. |
| `a_verifier_that_has_lost_data_is_still_asked…` | Two drives go back and one is given up, which is a stated limit. The older data is now read. |
| `a_read_that_fails_on_the_last_copy_of_a_write_keeps_later_reads…` | Gateways write no marks. After a hidden revert and bit rot together, a read that misses the damaged copy can return the older data until the disk is closed. |
| `a_corrupt_orphan_on_a_replica_that_is_no_verifier…` | The block fails until `disk recover`. `a_corrupt_orphan_on_a_verifier_costs_no_block` is now in `recovering.rs`. |
| `an_unacknowledged_write_that_is_corrupted_on_a_verifier…` | The third replica starts earlier, since its seat is not yet vacant. |
| `waits_for_an_operator_when_a_drive_dies…`, `drives_that_are_put_back_after_a_loss_of_power…`, `drives_that_are_put_back_keep_their_data…`, `one_old_drive_beside_one_loss_of_power…`, `a_last_copy_that_goes_out…` | They need no operator, or no second acceptance. The first also runs with the levelling held. |
| Two stories of `write_beside_a_late_report`, three of a full unverified drive, `…that_an_exclusion_has_ruled_out`, `an_excluded_orphan_write_stays_ruled_out…` | The levelling is held, or let through, to reach the same scene. |
| `right_although_a_backfill_is_lost…` | The other copy hangs. If it leaves, a levelling displaces the move. |
| `a_repair_that_a_gateway_starts_by_reading_damage…` | The damage is planted, since replicas refuse a gateway's. |
| The three expected failures of drives that lose a write together | They are stated limits, and assert what happens. |
| `core/membership/tests` of distrust, verifiers and stamps alone | Replaced by the tables in `seats.rs`. |

## Checked by a second reader

These verdicts are model-labelled. They come from comparing each test with its form at d397aac3. Tests that are not named are as strict.

| Test | Verdict |
| --- | --- |
| `an_old_drive_that_a_heartbeat_exposes…` | **Wrongly deleted.** Its write is acknowledged once the wiped drive is filled. It is back with all its faults, and also reads the write after the acceptance. |
| `a_read_that_fails_on_the_last_copy…` | Weaker by design, and beyond the fault model: a hidden revert and rot hit two drives. Its second half had been dropped. `older_data_is_read_without_the_rotten_last_copy…` now asserts that limit, and the changelog names it. |
| `a_verifier_that_has_lost_data_is_still_asked…` | Weaker by design, and a stated limit: two drives go back, and the operator gives one up. The changelog now names it. |
| `a_corrupt_orphan_on_a_replica_that_is_no_verifier…` | Weaker by design, **inside** the fault model. The data is kept, and needs `disk recover`. The promises and the known issues did not say so, and now do. |
| Those in which an acceptance now cuts guests off, or a blackout needs one | Weaker by design, with the same data. The runbook still said that only a forced quorum cuts guests off. |
| `a_write_that_follows_an_accepted_loss…` | It no longer checked the intact drive. It checks all three. |
| `a_read_waits_for_the_last_copy_although_the_voters_lose_power…` | It only showed a wait. It now also reads the write. |
| Two cluster tests that demand no `rebuilt` among the epochs | No epoch has that word any more, so one asserted nothing. Both look for `data missing`. |

**The simulator's oracle** excused too much in one place. It took any node that is `Out` for a second loss, so one rotten page beside a long absence excused failed reads in the whole slot.
A vacant seat no longer counts. All stories and seeds 0 to 1,499 pass with that. Rot beside an `Out` node that was never levelled away still excuses `EIO`, as the manual says.

**The limits** are those that were meant: two of three copies, overrides, nodes that lie, hidden reverts, late unanswered writes, the stale epoch and the relay that is not recognised.
The tests of reverted hosts and voters stage the clock guard's restart by hand, so they show what follows it, and not that it fires.

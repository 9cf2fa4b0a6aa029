# Tests that changed with levelling

The stories of `exclusions.rs` are now in `absent_orphans.rs` and `levelling.rs`. Each waits for a vacant seat where it waited for an exclusion.

| Test | Change | Why |
| --- | --- | --- |
| Those in which a replica lags behind a sealed block or a coalesce | The lag ends before the absent drive returns. The four about a coalesce are one table. | A levelling covers every layer, so it cannot end while one lags. The assertions about data are the same. |
| `an_orphan_write_stays_ruled_out_when_its_drive_returns_unproven_beside_a_wiped_one` | It accepts no loss. | One verified seat beside a vacant one is enough for a fill. |
| `a_move_does_not_delete_a_returned_replica_s_copy_while_that_is_the_only_good_one` | It scrubs before it expects the repairs. It failed without that. | The fill reads only the good copy, so nobody has noticed the damage. |
| `a_gateway_that_logs_an_exclusion_without_checking_…` | It is now `a_levelling_that_opens_during_a_blackout_…`, with the same losses of power. | No gateway can propose a levelling. |
| `an_excluded_replica_does_not_prune_…` | It checks what each quorum reads, and not the replica's source layer. | The fill replaces that layer. |
| `a_replica_that_cannot_record_a_departure_takes_part_in_no_exclusion`, `no_wave_is_approved_until_the_exclusion_…` | Merged into the stories of a vacancy's record, and of a disk without a guest. | |
| `slots_that_lack_a_copy_move_first`, `no_move_opens_that_would_lose_a_zone_or_lack_two_sources` | They ask for the step's outgoing drive, and stage their faults in another order. | A vacant seat has no holder, and a wiped drive returns by a fill. |
| `status_through_a_maintenance_wave_and_the_loss_of_the_quorum` | It ignores a rate of copying under 1 KiB a second. It failed without that. | A levelling exchanges digests, and the rate shows them for a few seconds. |

## Checked by a second reader

These verdicts are model-labelled. The stories are as strict about data. The lag that now ends earlier cannot outlast a levelling, and a story asserts that.
`one_dead_drive_beside_an_unverified_and_a_vacant_seat_cuts_no_guest_off` is still expected to fail, and had lost its entry in the known issues. The entry is back.

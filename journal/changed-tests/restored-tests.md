# Tests that had been weakened or lost, and are back

An independent review listed the fault tests that had changed with no equal replacement. Another compared each with its earlier form. The verdicts are model-labelled.

## Restored, and passing

| What had been lost | Now |
| --- | --- |
| 62facf2d cut 1,000 bulk writes to 950, when it moved them to where 1,000 would have left their object. | There are 1,000 again, with the same bounds. They end where the object does. |
| e7127e24 took all credit from the busy disk that must keep to its window. With the default credit, 49 of its 50 writes start, and not 4. | That is the rule which the commit added. `a_busy_disk_does_so_too_once_it_has_spent_the_default_credit` demands the old counts after 200 earlier writes. |
| 887ac378 renamed the story of a migration that is cancelled and ordered again. Its source's close now moves the disk, so its write no longer raced with the commands. | `a_write_that_waits_at_a_destination_takes_no_disk_if_the_migration_is_cancelled_and_ordered_again` has the race. A cancellation now revokes the standby, so the write must fail and never land. |
| The seeds' check of needless moves ignores those within a node. | It still does, since drives are evened out by their bytes, which the log does not show. `no_slot_moves_between_a_node_s_drives_at_rest_or_for_a_restart` covers restarts and idle time. |
| `waves_in_a_mix_*` has no bad drive beside a loss of power. | The audit's `waves_beside_power_cuts_and_a_bad_drive` has one in each round, and checks all data. It lets `accept-loss` cut guests off, which is a known issue with its own test. Three runs passed with 458,385 requests, and two of them cut guests off. |
| The images of `copies.rs` lie in one object. | `a_diff_of_several_objects_is_whole_when_it_is_repeated_after_a_kill` has 20 MiB. |

The four tests of corruption were strict again since 11550d2f, and the five stated limits were expected failures since 44f83c11. The two stories that had accepted older data demanded the write or an error again.

## Restored as expected failures

Each is in [the known issues](../../docs/known-issues.md).

| The old demand | Test |
| --- | --- |
| A corrupt orphan costs no block beside a full unverified drive. | `a_block_beneath_a_corrupt_orphan_can_be_recovered_although_an_unverified_drive_was_full` |
| Nor does it beside a wiped one. This had been an expected failure, and had become a pass. | `a_write_beneath_a_corrupt_orphan_is_read_without_a_recovery_although_another_drive_was_wiped` |
| `accept-loss` changes no snapshot. | `a_snapshot_has_one_content_after_the_operator_has_given_up_one_of_two_holders`, and the story after it |
| A block whose last data is gone gives an error. It now reads as zeroes once the loss is accepted. | `a_block_whose_only_copy_is_wiped_reads_as_an_error_after_the_loss_is_accepted` |
| A holder that was given up brings a block's last data back. | `a_holder_that_was_given_up_brings_the_last_data_of_a_block_back` |
| Idle nodes with little data warn of a full file system. | `empty_stores_warn_of_a_file_system_that_is_nearly_full_as_root` |

## The names that left `damage.rs` and `full_cluster.rs`

| Former stories | Successors |
| --- | --- |
| Six of damage that a gateway forges | The forgery is refused: `a_gateway_cannot_forge_damage…`. One disk's many lost blocks still hide no other's. |
| Four of a last good copy whose damage nobody has found | A table in `last_copies.rs`. **It had lost the orphan write, and read only after a take-over.** `a_running_guest_gets_such_a_last_good_copy_and_no_orphan_write_with_it` has both, and passes. |
| Seven of other data in a snapshot | The table in `a_drive_that_is_put_back_brings_no_other_data…` |
| `…waits_for_no_checksum_of_a_replica_that_is_out` | `a_drive_that_is_put_back_while_the_others_are_absent…` |
| Four of a replaced drive that fails to read | `…supplies_the_others`, `a_last_good_copy_outlasts_its_drive_s_failed_reads…`, `…serves_although_the_other_replicas_are_out` |
| Three of full lists, or of a drive that has missed no check | Further cases in the stories beside which they stood |
| Six of moves, removals and snapshots that waited for a last good copy | Nothing waits any more. Their faults and reads are in `last_copies.rs`. |
| `a_rebuild_that_spans_a_handover…` | `a_fill_that_spans_a_handover…`. **Nothing showed that the two overlapped,** which it now asserts. |
| One of a scrub, and two of a coalesce | The same faults, and they must no longer wait. |
| Seven of corrupt writes beside rebuilds | `rotten_writes.rs`. Two of them no longer demanded the data, and both now have expected failures. |
| Three of a block of which only stamps were left, and one of a verifier that was given up | **Weaker.** See the expected failures above. |
| Four of rebuilds that do not fit, or of the only data | Renamed. Two need a second `accept-loss`, and demand the same data. |
| Five of waits on full file systems | The same faults, and they must no longer wait. |

`a_node_that_an_acceptance_has_removed_can_bring_back…` kept its name, but no longer checked that its slot was not covered. It does again.

## Not restored

- The tests that use `filled_disks` still have half their slots. Twice the disks would lengthen about 70 tests with real processes.
- The trial of a full store keeps its excuses. Each needs a drive that really lacks the space, and excuses only a wait. The trial of a hung replica may still run twice.

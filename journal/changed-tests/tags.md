# Tests that changed with tags

| Test | Change | Why |
| --- | --- | --- |
| Every story that forges other data under a real stamp | `forge` clears the tag. | The stories copied a real version. A store now refuses that outright, so they would have tested nothing. |
| `a_damaged_block_keeps_its_stamp_until_a_good_copy_replaces_it` | The other data comes as a copy, and must be refused. | As new data it is another version, which may win. |
| The stories in `digests.rs` | They check the low 64 bits of the true digest. | Their attack cancels 64 bits, and would always fail against 128. |
| `a_left_out_replica_s_other_data_does_not_replace_a_block_of_which_only_stamps_are_left` | It no longer wipes the replica with the other data. | The tag shows that the data is not the snapshot's, so no operator is needed. The assertion about the data is the same. |
| `other_data_that_a_drive_fails_to_read_during_the_reconciliation_does_not_show_later` | It no longer expects the reconciliation to wait. | Resyncs now make the replicas agree before it begins. The assertion about the data is the same. |
| `the_first_write_moves_the_disk_for_good_and_bars_the_source_s_clients_until_they_close` | It expects an unclean disk. | That is the new rule. |
| Store tests that name the format, the size of a table, or an object other than the first | They follow the format, and tag for the right object. | |
| Two tests of a full store's loans | They tag their filling writes for the right object. | The store refused those as corrupt, which the tests took for a full store. |

## With marks, and one check

`left_out.rs` became `reconciling.rs`. Its stories keep their faults, with a levelled drive in place of a replica that was left out, and its fill in place of the inspection.

| Test | Change | Why |
| --- | --- | --- |
| `an_inspection_that_has_outranked_*`, `a_replica_that_is_left_out_acknowledges_no_block_*`, `a_replica_that_is_left_out_does_not_count_as_a_third_copy_*`, `a_coalesce_s_destination_is_inspected_*`, `a_replica_that_returns_before_the_reconciliation_has_ended_*`, `a_stand_in_neither_repairs_*`, `reconciliations_share_one_rate`, `an_orphan_write_is_never_undone_to_a_damaged_copy` | Deleted. | Each asserted a step of a deleted mechanism. The story of two reconcilers, and the table of `pick`, take their place. |
| The three stories of a last copy that nobody could confirm | One table, in which the data comes back with no operator. | Marks keep the tag. |
| `a_hidden_block_does_not_show_when_the_operator_gives_up_a_verifier`, `giving_up_a_verifier_after_a_forced_quorum_cuts_nobody_off_*` | **Weaker.** The snapshot must have one content, and say that it may have changed. | With one holder left, `accept-loss` now merges the levelled drive's copy and cuts clients off. |
| `a_forced_quorum_may_give_up_a_reconciliation_*` | It gives up the reconciliation and keeps the levelling, and expects no change. | It is the levelling that hides the block now. |
| `a_block_that_a_gateway_hides_on_a_replica_that_then_reboots_*` | Every quorum must agree with the first read, whichever word that found. | The replica is levelled away, so its block loses. |
| `a_left_out_replica_s_good_copy_is_kept_if_the_only_other_one_was_damaged_*` | The reconciliation must wait for the absent drive. The data must survive, as before. | A levelling cannot copy a damaged version. |
| `no_mix_of_unreadable_and_corrupt_copies_*`, `a_reconciled_snapshot_has_one_content_although_two_copies_rot_during_a_move` | Nodes are killed where they said goodbye, and the fetches from both sources are held. | A goodbye costs the seat, and a resync hears its sources together. |
| `a_gateway_cannot_use_a_stamp_that_a_reconciliation_could_not_supersede` | The highest stamp is accepted, and the snapshot must have one content. | No reconciliation draws a stamp. |
| Three stories of damage that a host forges on many disks | Deleted, with the sharing of the list among hosts. | The forgery is refused, which another story asserts. Stories that only needed a mark plant it through a node. |

`a_stamp_that_ties_with_a_sealed_one_cannot_make_a_coalesce_change_a_snapshot` now also demands the refusal. Tags break the tie, so its mutant survived whenever the forgery's tag lost.

## Checked by a second reader

These verdicts are model-labelled. Four stories had lost a fault or been dropped, although this entry did not say so. All pass with the fault back.

| Story | What was missing | Now |
| --- | --- | --- |
| `a_left_out_replica_s_good_copy_is_kept_if_the_only_other_one_was_damaged…` | The rotten drive was wiped only after its repair. Wiping it before is inside the fault model. | `an_absent_drive_s_good_copy_is_kept_if_the_only_other_one_rots_and_is_then_wiped` |
| `a_hidden_block_does_not_spread…` | The wipe and the drain came only after the hidden block was gone. | It runs both orders. |
| `a_repair_does_not_take_a_left_out_replica_s_other_data` | No story repaired beside a running drive that had yet to be filled. | `a_repair_does_not_take_the_other_data_of_a_drive_that_has_yet_to_be_filled` |
| `a_read_waits_for_the_only_good_copy…` | Its drive was only ever absent. | `…although_its_drive_has_returned_and_has_yet_to_be_filled` |

The two tests that are marked as weaker are so by design: an operator gives up one of two holders, and the snapshot says that it may have changed. The changelog now names that,
and the reconciliation's wait for an absent good copy. The rest are as strict.

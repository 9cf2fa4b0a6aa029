# Tests that changed with the page store

Those [on real drives](page-store-on-drives.md) have their own entry.

## The conformance suite

The suite was written beside the extent engine. These tests assumed its layout, and failed on the page store for that reason.
Every other test passed on both engines unchanged.

| Test | What it assumed | What changed |
| --- | --- | --- |
| `stamps_without_data_count_against_the_capacity` | That 20,000 objects with one zeroed block each fill 8 MiB. The page store needs less for each, and was not full by then. | The search for the refusal goes on to 100,000 objects. The assertions are the same. |
| `a_badly_corrupted_store_starts_returns_no_wrong_data_and_works_again` | That the page which seals the last commit, and which the test spares, has a fixed place. | The engine is asked where it is. For the page store it is the last frame of the ring. |
| `stamps_without_data_count_against_the_file_system`, `a_store_is_full_before_its_file_system_is_and_grows_again_with_it`, `heavy_overwriting_on_a_full_file_system_leaves_enough_overflow_space_to_delete` | A sparse file, whose driver reports the free space and keeps an overflow area. | They went with the extent engine. `core/page-store/tests/engine/space.rs` has tests with the same faults, in which the file system really refuses space. |
| `zeroed_and_deleted_data_leaves_the_device` | That a file shrinks. | The same, on a block device, which is told to discard. |

Three more tests failed while the log sealed an idle commit only after 100 ms, since one bad page then made an answered commit look
torn. The tests stayed as they were, and the log now seals at once.

The seeds with merges ran only on the page store. One of them (5000000013, of `a_page_of_data_that_some_starts_cannot_read_loses_nothing`)
failed when they ran on the extent engine too, without merges. That engine's `Prune` keeps a block that a read has found damaged, and the
model frees it. Nothing is lost. The page store frees such a block if the other layer has a sound copy or a higher version.

`discarding_a_whole_disk_takes_next_to_no_space` failed twice, and stayed as it was. The engine got a denser leaf, and a smaller ring for small stores.

## The simulator

All of these failed first.

| Story | Why it failed | What changed |
| --- | --- | --- |
| Those that corrupt a stamp or fail its reads | A stamp is in a leaf of two copies, and only after a flush and a checkpoint. | The fault hits both copies. The stories' stores flush at once, and the fault waits for the checkpoint. Two setups wait for it earlier. The seeds' stores flush as usual. |
| `a_write_that_gets_enospc_from_two_drives_waits_for_space`, `writes_that_wait_for_space_on_every_replica_do_not_keep_reads_out_of_the_window` | They expected overwrites to wait. | `overwrites_need_nothing_of_full_file_systems` has the same faults, and demands that 2,400 overwrites and the reads between them succeed. |
| The two discards over a snapshot, and the read of unwritten blocks, on full file systems | They expected a wait. | The same faults, and they must succeed while the file systems stay full. |
| `a_scrub_says_so_if_it_has_no_space_for_the_index` | A scrub no longer needs space. | It must end on a full file system. |
| `nodes_whose_file_systems_are_full_start_serve_reads_discard_over_a_snapshot_and_delete` | It expected the very next block to be refused, but a file is allocated a little ahead. | The refusal must come within ten blocks. |
| `a_replica_that_cannot_record_a_vacancy_answers_no_consistency_check` | A full file system no longer keeps a store from recording. | The drive hangs instead. |
| `right_although_corruption_of_the_last_commit_passes_for_a_torn_write`, and the seeds' rot | They dropped the marker by dropping unsynced writes. A seal is a durable write. | They erase the seal. |
| `a_node_of_a_full_cluster_catches_up_on_the_stamps_that_reads_stored_in_the_reserve` | 1,000 stamps no longer fill half of the reserve. | It reads up to 16,000 objects. It then found a real fault, which was mended in the engine. |
| `a_stalled_read_at_the_source_does_not_hold_up_the_switch_over` | It expected the disk to be clean as soon as one write had ended. The check that follows a migration had won that race by luck. | It waits for the check. |
| `reports_of_verified_slots_do_not_pile_up_while_the_log_stands_still` | After its real assertions it gave a throttled catch-up 120 s. That took 112 s before, and other random draws need a little more. | It gives 180 s. |

The seeds' fault of a used-up overflow area became a second chance of a full file system. A node whose file system fills before it has any store may fail to start.
Five mutants of deleted code went, with one that changed nothing. Five others now patch the page store.

## Checked by a second reader

These verdicts are model-labelled. The extent engine's own tests went with it, and this entry did not list them. They were compared with the page store's by subject, and not line by line. Three had no successor, and are back. All pass.

- A scrub makes up for corruption of all that only a start reads, on a full file system. That was the test of a cured bug.
- A loss of power at any step of a scrub's rewrite loses nothing.
- A gateway cannot forge a commit without the store's secret.

`reports_of_verified_slots_do_not_pile_up…` had its limit raised after it failed, which is not allowed. Its throttled catch-up now takes 144 s, against 112 s, and we have not found out why.
The limit is now back at 120 s, and the system is mended. Our first guess was the wider digests, and encoding empty ones in a byte did not help, since only replies were throttled.
Counters showed the cause: anti-entropy took nine tenths of the link while the last verifications were running. It now begins no visit during one.
A second case lifts the throttle, and demands the end within 20 s. The other changes are as strict.

## With the map in columns

| Test | What it assumed | What changed |
| --- | --- | --- |
| `no_choice_of_stamps_makes_a_full_store_hang_or_keeps_it_from_deleting` | That the highest stamps take the most space. A group now stores their common high bytes once, so the store never became full, and the test's own check of that failed. | Neighbouring blocks get stamps that differ in their highest bytes, which is the worst case now. The assertions are the same. |
| The fuzz target `log` | The old layout of a chunk, which it forges by hand. | It forges the new one, and reaches the same milestones. |
| The fuzz target `store` | That a store uses the end of its device, where the forged journal went. Every forgery was then refused. | It goes to the middle. |

## With the delayed seal

The log now [seals an idle commit after 10 ms](../page-store-speed.md#the-seal). That is a decision to weaken one case, and these tests failed because of it.

| Test | What it assumed | What changed |
| --- | --- | --- |
| `a_corrupt_or_misplaced_page_costs_at_most_one_slot`, `a_badly_corrupted_store_starts_returns_no_wrong_data_and_works_again`, `a_store_that_cannot_be_read_is_neither_formatted_nor_cut_short`, `reads_that_fail_on_and_off_during_starts_lose_nothing_silently` | That a store with no I/O left has sealed its last commit. | The store's deadline passes before it is stopped. Seeds, faults and assertions are the same. All four also run without the delay, where that changes nothing. Within the delay, `a_crash_and_a_corrupt_page_together_lose_no_stamp_silently` and `a_flipped_bit_costs_at_most_one_block_and_never_a_stamp` hold, unchanged. |
| `reserved_space_goes_to_no_other_write_until_it_is_released_or_expires` | That no time passes while an operation runs, so that reservations can last 9 µs. | They last 9 s. |

## With answers that wait for the seal

The store now [answers only for sealed commits](../bugs/bad-page-drops-answered-commits.md). The four tests above have their strict form again.

| Test | What it assumed | What changed |
| --- | --- | --- |
| `a_crash_and_a_corrupt_page_together_lose_no_stamp_silently` | That answered commits may be dropped if the watermark falls. | Stricter: the watermark must not fall. |
| `no_crash_loses_an_answered_operation_or_splits_a_block_from_its_stamp` | That a crash leaves at most five commits beyond the watermark. Seed 83 failed on that. | The engine declares ten, since the watermark now leaves out up to five that await their seal. None of those was answered. |
| `a_block_is_written_once` | Under 9 KiB for a lone write. | Under 13 KiB, as before the delay. |
| `a_store_that_seals_at_once_keeps_its_last_commit_as_soon_as_it_is_idle`, `an_urgent_seal_does_not_wait_for_the_timer` | That there is a timer. | Gone with it. The first only ran the four tests without a delay. |

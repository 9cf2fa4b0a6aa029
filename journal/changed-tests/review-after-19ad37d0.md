# A review of the tests that changed after `19ad37d0`

A review that had no part in the changes read every changed or deleted test, check of the simulator and mutant. The verdicts are model-labelled.
**No check accepts data that it refused before,** apart from the simulator's fault model, which counts harm to a stand-in as it does for any holder.

## Weaker, and now tightened

| Test | What was wrong | Now |
| --- | --- | --- |
| `files_stay_bounded_and_a_node_away_longer_than_the_log_still_rejoins` | Its bound was raised from 5,000 to 5,100 bytes after it failed. | The bound is 5,000 again. The file has shrunk since, and reaches 4,196. |
| `a_replica_that_misses_a_coalesce_s_steps_or_moves_meanwhile_loses_nothing` | It held writes that a coalesce no longer sends, so its replica missed nothing. | It also moves a replica that has merged alone, and one that alone has not, and checks all three copies. |
| `a_clone_that_is_flattened_in_the_middle_of_its_base_s_coalesce_has_what_was_merged` | It held notices that no longer end a coalesce. Nothing showed that the two overlapped. | One drive has merged and two have not until the flattening has ended. It reads every block. |
| `an_overwrite_that_has_waited_in_vain_does_not_land_once_there_is_space` | It was deleted with the wait. | Another story asserts that a refused write does not land once there is space. |
| `a_coalesce_holds_up_neither_overlapping_overwrites_nor_their_reads` | It did not look at the writes' results. | All must succeed. |
| `no_history_breaks_a_rule_and_every_one_heals` | After an accepted loss it allowed all three seats in one zone. | It demands two zones. |
| `the_disk_of_an_import_serves_nobody_and_goes_if_the_import_is_killed` | It checked nothing between the kill and the removal. | The disk must stay unfinished until it is gone. |

## Weaker by design

| Tests | What they now allow |
| --- | --- |
| `lacks_space`, beside a lost seat | A read of an unclean disk may wait once half of the reserve is gone, if a holder has no room to become equal. The check was changed after a seed failed, and the product was not. The wait was a listed one, and the excuse is narrow and concerns no data. |
| The simulator's check that no slot moves without cause | It ignores moves between the drives of one node. Convergence still demands each slot's own drive in the end, but a needless move there and back would pass. |
| `another_host_s_first_read_after_a_reconciliation_waits_for_a_round_trip_to_the_voters` | The host that wrote the snapshot no longer waits. |
| The two tests of a wave beside a broken link | One broken link no longer refuses the wave. A third test keeps that fault, stops the wave, and demands that writes go on. |
| `a_voter_whose_event_log_hangs_…` | The node goes on serving. Another zone must still be refused. |
| The assertions of `has_clones` | The removal succeeds. The audit's model then checks every byte of each clone, which asks more. |
| `a_disk_can_be_removed_as_soon_as_its_awaited_guest_has_ended` | With real processes it waits for the disk. The race is now an expected failure, where it was tolerated. |

## Smaller without a change of their own

- Stripes of 8 halved the slots of every test that was not enlarged, such as all that use `filled_disks`.
- The images of `copies.rs` went from 20 MiB to 1.25 MiB, so they lie in one object. `backups.rs` and the audit copy larger ones.
- The trials of slow links made their epochs by removing snapshots, and so had none. This review missed that, because those tests had not changed. Their count of epochs showed it.

## As strict, or stricter

- The enlarged workloads have as many slots as before, and their bounds are unchanged.
- The tests of failing drives keep their faults and reads. Two now also assert which drive has failed, or that its node stays up.
- `slots_of` excuses a long request only for a slot that it does touch. The other changes to the simulator's excuses narrow them.
- `an_operator_who_vouches_for_two_drives_keeps_what_the_third_has_left` now demands the acknowledged write, where it expected older data. A new story covers the orphan write that the old rule guarded against.
- The stories that moved from a coalesce to a flattening keep their faults. Those that now assert that a coalesce does not wait keep their reads.
- The deleted tests of pruning, loans, threads, moving links and the pacer's rates tested code that is gone. The pacer has two new ones.
- Of 15 deleted mutants, eight have a successor for a flattening, a resync or a merge. Seven broke code that is gone. The others were only adapted to new names.

## Later changes

| Change | Verdict |
| --- | --- |
| [Epochs beside slow links](simulator.md#epochs-beside-slow-links) | As strict as at `19ad37d0`, where the first epoch came after 50 ms too. But the draft that failed showed a real loss of rate, 53 writes for 76. That had no test when it was reviewed. |
| [`waves_in_a_mix_*`](waves.md) | Weaker than its first draft, whose faults were cut after it failed. The case that failed is kept as an expected failure, so nothing is hidden. |
| [An echo passes the check of stale requests](probes.md) | Sound, since an echo serves and stores nothing. |
| The ownership check counts only another key's acknowledged write | Weaker than its first draft, since an unanswered write no longer counts. It is still stricter than at `19ad37d0`. |
| Bit rot in a renamed disk, the check of bars, and the silent node that shares a slot | The tests were wrong, and are as strict now. |
| `scrub_across_a_restart` | As strict. It slows the scrub in another way, and keeps its fault and assertions. |

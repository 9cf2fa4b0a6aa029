# Changed tests: stand-ins for every absence

An absence [now gets stand-ins](../unplanned-stand-ins.md), so it leaves a vacant seat only where no drive is to spare.

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| The stories about a vacant seat, or about a write with two copies during a plain reboot | They failed, or could no longer see their mutants: the seat got a stand-in, which had a third copy. | Their clusters are `without_spares`, as a full cluster is. Their faults, times and assertions are unchanged. A quarter of the seeds run so too. |
| `a_stand_in_that_fails_is_levelled_away_and_not_replaced` | Format 4 replaces it. | `in_format_3_a_stand_in_that_fails_is_levelled_away_and_not_replaced` and `a_stand_in_that_dies_is_replaced_before_its_lease_has_ended`. |
| `a_stand_in_stops_short_of_filling_its_drive_and_no_write_fails` | The limit rose from 90% to 95%. | It expects 91 to 95%. |
| `at_half_of_their_peak_five_nodes_carry_a_wave_beside_a_host_that_limps` | It counted no stand-ins at its end, and the limping host now has some. | The rebooted node must hold all its seats. The limit on stalls is unchanged. |
| `a_failed_drive_stays_failed_over_a_reboot_and_a_node_with_no_working_drive_still_rejoins` | Status lists `STAND_INS` too. | It expects the same other codes. |
| `right_although_a_drive_goes_back_to_before_its_fill` | It hid the new drive's heartbeats for seconds, and a suspicion now calls its move off. | It hides them from the moment at which the drive has the block, so the voters still never hear of that commit. |
| `reads_monday_from_every_quorum`, in the stories of reconciliation | With a stand-in it silenced a node that the clone's own slot needed. | It tries every node that both slots can do without. |
| `a_crash_appoints_no_stand_in_until_an_operator_reserves_the_node` | It stated the former rule. | `a_crash_appoints_stand_ins_and_a_later_reservation_finds_them`. |
| `a_node_that_is_nearly_full_or_being_drained_does_not_stand_in` | The limit rose from 85% to 94%. | It uses the new limit. |
| `a_node_that_is_away_keeps_its_seats_from_a_newcomer_and_gets_them_back_whatever_the_limits` | The newcomer now stands in. | It delivers the reports of both passes. |
| `a_wave_of_thirty_among_six_hundred_takes_few_and_small_events_and_no_move` | With stand-ins the wave logged 324 kB, against its limit of 300. The second pass has reports too. | Its nodes are too full to stand in. The limits are unchanged. |
| `put_old_logs_back`, in the tests of forks | The stopped voter's suspicion was logged just before the blackout, and only the two voters whose logs then go back had it. | Its second for the log to spread begins after that entry. |
| `a_suspect_is_no_spare_and_no_source_of_a_levelling` | Its mutant survived, since it also passed if no levelling opened. | `a_suspect_is_no_spare` and `a_silent_node_is_no_source_of_a_levelling`. |
| Three tests of `roll` that need a wave of two nodes | Six nodes in three zones now reboot one at a time. | They have eight nodes in four zones. |
| `a_roll_reboots_every_node_once_even_if_it_is_interrupted` | It waited for three copies while a wave stayed reserved, and that wave now has stand-ins. | It waits until every node is up. |

## Review

An independent review, whose verdicts are model-labelled, compared each test with its former version. All are as strict as before, with these remarks.

- **The wave among 600 nodes was weaker.** It kept its limit by a change of its workload, and nothing bounded the log of the usual wave, which has stand-ins. That wave now logs 281 kB with 37,465 stand-ins, against 226 kB with none. So the test is back in its first form.
- **The stories that are `without_spares`** test what they did, but no longer in the default configuration. Only the seeds and the new stories of suspects play such faults with stand-ins.
- **`right_although_a_drive_goes_back_to_before_its_fill`** hides fewer heartbeats. We applied its mutant `fill_logs_no_watermark`, and the story still fails at the check of the seat.
- **`reads_monday_from_every_quorum`** could have become empty. We counted its quorums under the old filter and the new one, in 62 calls. It never tried none, and tried fewer in only two calls, both in the story that has gained a variant with stand-ins.
- **The wave beside a limping host** no longer shows that every stand-in ends, which `a_node_that_flaps_soon_causes_no_more_epochs_and_returns_once_it_is_steady` does.

`a_lost_write_is_exported_from_a_drive_that_returns_after_it_was_given_up` no longer lost its write, since a stand-in had it. It now drains the four spare nodes while it stages the loss. Its assertions are as they were.

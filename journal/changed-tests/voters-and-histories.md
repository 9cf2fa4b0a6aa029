# Tests that changed with the rules for voters and other histories

| Test | Change |
| --- | --- |
| `two_histories_that_each_have_a_quorum_name_each_other_once_they_meet`, `a_history_does_not_stop_for_a_node_that_it_comes_to_miss_only_after_meeting_it_in_a_forced_one` | Both pinned that a history which was given up goes on beside its successor. `a_history_that_was_given_up_stops_and_is_named_once_it_meets_its_nodes_in_the_forced_one` plays the same faults, and demands that it stops. That [a copy](../bugs/forced-copy-stops-the-original.md) stops nobody is now tested on real processes. |
| `a_node_that_is_restored_from_the_middle_of_the_upgrade_is_not_vouched_for` | It looked for the note's file, and for the command's dials, and its last step was an expected failure. [The note no longer lets a node vote](../bugs/upgrade-vouches-for-a-restored-node.md), so it now starts the nodes, and checks that they order nothing and lose no disk. |
| The tests of `hosts::voters` that put an old `events` file back | They also remove `events.new`, whose seal would now give the old log away before the guards that they test. |
| `a_cold_start_without_one_zone_needs_no_operator_from_six_nodes_up`, `a_voter_that_has_missed_a_change_of_voters_recovers_with_the_new_ones`, `either_of_two_zones_resumes_even_after_a_long_reboot_from_six_nodes_up`, `a_voter_that_forgot_a_forced_replacement_with_its_drive_does_not_help_to_elect_the_first_host`, `an_old_drive_and_a_replaced_host_cannot_tell_that_from_the_loss_of_a_zone_that_six_voters_must_survive` | They forbade the cost of [waiting a lease for silent nodes](../bugs/two-old-voters-undo-events.md#cost), so **their limits are looser** by just those 4.5 s. Faults and assertions are unchanged. |
| `a_reverted_node_stops_although_the_voters_restart_before_they_have_logged_what_they_heard` | The same: after the voters' loss of power it allows two leases, and not one. The voters grant no lease meanwhile. After a kill the limit is unchanged. |
| `two_whole_copies_are_read_with_no_operator_after_a_blackout_from_which_the_third_never_returns` | It was a duplicate of `two_whole_copies_are_read_after_a_blackout_from_which_the_third_does_not_return`. |
| The mutant `survey_needs_no_second_round` | The wait of a lease hid it, also when its story played each moment a lease later. So it shortens that wait to the former 0.5 s, and the story is unchanged. |
| `one_of_two_forced_histories_stops_once_they_meet` | It was an expected failure, and now demands that just the side with the lower term stops. |
| `a_history_that_was_given_up_stops_once_it_meets_its_missing_nodes_in_the_forced_one` | It is now the second round of `a_history_that_was_given_up_stops_and_is_named_once_it_meets_its_nodes_in_the_forced_one`, with the same assertion. |
| `a_history_of_three_nodes_that_was_given_up_stops_once_it_meets_the_forced_one`, `one_of_two_forced_histories_stops_although_their_terms_are_close` | Both were expected failures, and now demand that just the right side stops. |
| `a_loaded_cluster_rolls_to_the_next_format_with_no_error_and_uses_it_only_when_all_have`, `not_even_a_node_can_have_an_event_ordered_that_is_of_a_later_format_than_the_cluster_s` | They began in a made-up format without snapshots, which is gone. They now begin in that of 0.2.0, and try an event of format 3. Load, faults and limits are unchanged. |
| `all_that_was_stored_in_format_2_opens_whole` | It demanded at its end that no byte had been counted as a repair, and failed in about one run of five with some 124 bytes. The counter includes comparisons, and those bytes came with the read of the disk that had been taken over. It now demands zero after a scrub before any guest, and less than a block at its end. |

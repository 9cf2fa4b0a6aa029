# Tests that changed with the epoch barrier, and with the record of attachments

| Test | Change |
| --- | --- |
| `replicas_that_have_not_heard_of_the_newest_epoch_still_acknowledge_a_write` | It was an expected failure. It is now `..._acknowledge_no_write`, and has a second command. |
| `a_write_that_needs_a_rejoin_does_not_wait_for_silent_nodes_to_be_reported_gone` | It forbade the very cost that [the barrier](../bugs/acknowledged-under-a-stale-epoch.md) accepts, so **its limit is looser**: with the same two dead nodes the write may take 1.25 leases, and not 0.5. That is `a_write_that_needs_a_rejoin_waits_only_for_the_leases_of_a_silent_quorum`. A second test keeps the old limit for a dead zone. |
| `a_levelling_that_opens_during_a_blackout_does_not_make_the_slot_need_an_operator` | It waited for a levelling to open while both of its drives were dead, which the barrier now prevents. They die at the moment of its commit instead. The assertions are unchanged. |
| `a_write_after_a_forced_quorum_outranks_one_of_a_generation_that_was_given_up` | The stores now [show the lost attachment](../bugs/writes-lose-to-an-undone-attachment.md), so the operator accepts the loss first. The assertions are unchanged. |
| `the_repeats_of_stalled_reads_go_behind_a_later_write_on_a_slow_link` | Its limit is stricter: half a lease, and not two. The write takes 0.2 s, and with the barrier its mutant's took 9.8 s, just within the old limit. |
| The mutants `rename_given_up_in_silence`, `lease_renewed_after_report` and `reverted_process_keeps_running` | Each also takes out the new guard that hid it: the record of attachments, the barrier, and the voters' clocks. |

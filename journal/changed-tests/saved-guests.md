# Tests in which a replaced guest's end allowed a migration

`a_disk_is_not_migrated_while_a_guest_that_has_lost_it_may_run` and `a_standby_token_begins_no_migration_while_a_guest_that_has_lost_the_disk_may_run` ended the replaced guest, and then migrated its disk without `--from`.
That pinned [a bug](../bugs/replaced-guest-migrates-back-in.md), since the guest may have been saved. Both now run `readmit --force` first, and the first also checks the refusal before that.

The CSI driver's `a_vm_migrates_although_an_earlier_one_has_lost_its_volume_and_runs_on` had that VM on the source's own host, which another test showed as a bug. It now runs on a third host, and the test also checks that one beside the source stops the migration.

Two more changed with other fixes:

- The script of `is_admitted` in `nbd/plain_names.rs` now sends `NBD_CMD_DISC`, since it would otherwise keep its disk.
- `a_restarted_gateway_keeps_a_client_from_the_disk_to_which_a_forced_quorum_has_given_its_disk_s_name` no longer waits for the synced note, and keeps that from being written. That is stricter.

## Migrations to the host of a lost guest

Those now need `--from` too. `a_destination_gets_the_disk_when_its_source_closes_or_is_taken_over_and_can_then_be_taken_over_itself` gives it, and `a_hypervisor_that_receives_a_guest_gets_a_disk_that_one_has_lost_only_on_the_operator_s_word` demands the refusal.

## Expected failures that were cured

`a_replaced_guest_does_not_arrive_under_the_name_of_a_successor_that_was_killed`, `a_replaced_guest_that_was_saved_is_not_restored_before_format_3` and `a_guest_that_may_have_wrong_memory_writes_nothing_at_another_gateway` are now ordinary tests.
The second no longer readmits the host first. That case is still open, and has moved to `a_loss_before_format_3_counts_although_it_was_a_token_s_or_its_host_was_readmitted`.

`reserve_addresses` now binds a datagram socket, since a listener would make its test's process look like a proxy. It locks just as before.

# Changed tests: backups, snapshots and migration

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| *membership* `a_destination_that_only_opens_never_gets_the_disk_even_while_the_source_is_absent` | It took a refused attachment as the sign that the disk had not moved. A destination may now attach the disk of an absent source, in order to settle its reads. | It asserts that the source still owns the disk after that attachment, and that cancelling the migration fences the destination. |
| The transcript `disks` | A disk's JSON has the new field `unfinished`. | Nothing else in it changed. |
| *sim* `a_snapshot_is_usable_while_a_replica_is_away_and_is_reconciled_once_it_returns`, now `..._usable_on_its_own_host_...` | It required another host to read an unreconciled snapshot while a replica was away, which is the bug. | It reads the clone on the host that wrote the snapshot. `a_block_that_a_gateway_hides_on_a_replica_that_then_reboots_does_not_change_another_host_s_clone` checks the other host. |
| *sim* `a_write_that_a_gateway_hides_on_one_replica_cannot_change_a_snapshot_later`, `different_data_under_one_stamp_cannot_change_a_snapshot_later` | Their shared helper waited for a read while it held the reconciliation up. That read now waits for the reconciliation. | The read still begins before the reconciliation, has time to be answered wrongly, and must agree with later reads from every pair of replicas. |

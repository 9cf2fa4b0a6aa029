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

# Tests that changed when drives began to report outranked writes

[A reverted gateway now stops](../bugs/reverted-gateway-loses-writes.md) when a drive says that its write is outranked.

- **`a_reverted_gateway_loses_the_writes_that_it_takes_before_a_heartbeat_is_answered`** was an expected failure. `a_reverted_gateway_stops_rather_than_acknowledge_a_write_that_a_forgotten_one_outranks` has the same setup, and passes.
- **`the_successor_of_a_reverted_gateway_stops_too`** has moved to `old_drives/reverted_gateways.rs`, unchanged.
- **Three tests of the store** wrote a lower version on purpose, and expected `Done::Ok`. They now expect `Done::Outranked`, and check the rest as before:
  `a_damaged_block_keeps_its_stamp_until_a_good_copy_replaces_it`, `a_read_beneath_marks_finds_the_highest_older_version_in_any_layer` and `of_two_writes_under_one_stamp_the_same_one_wins_in_either_order`.
- **The store's random tests** now also compare each write's result with their model's.
- **The mutant `reply_before_sync`** was refitted to a changed pattern, and makes the same edit.

# Tests that changed because drives are encrypted

No limit, timing, workload or seed changed.

| Test | Why it would fail, or prove nothing | What it does now |
| --- | --- | --- |
| those of `faults::stores` and `faults::drives::displaced` that look for a block in a store, two of the conformance suite, two of `lies`, and one of the device's `files` | They searched the raw bytes. | They search the decrypted pages, and damage the raw ones. |
| `as_root_a_write_that_the_drive_failed_is_not_acknowledged_from_the_page_cache_after_a_restart`, `as_root_a_bad_sector_under_recent_data_costs_no_commit` | They aim at a guest's bytes from beneath a file system, where a page's number is not known. | They run on plain drives. |
| `no_bytes_of_a_guest_lie_where_a_host_looks_for_signatures`, `a_gateway_cannot_forge_a_commit_without_the_store_s_secret` | The cipher would hide what they look for. | They run on plain stores. |
| `a_loaded_cluster_rolls_to_the_next_format_with_no_error_and_uses_it_only_when_all_have`, `all_that_the_old_program_stored_opens_after_an_upgrade_and_nothing_moves` | They asked for no exception after the rise. | They ask for exactly `DRIVES_PLAIN`. |

## Review

One who did not write these changes has compared each with the earlier test, and found them as strict, with two reservations.

- The two tests that run on plain drives no longer cover the default. The conformance suite has failed reads and torn writes on encrypted stores, but not beneath a real file system.
- `has_in_any_store` searches only whole pages of stores, where `grep` searched every file. It finds nothing in a file that it cannot open, so only the positive search after the undoing shows that it can find anything.

The three tests `nodes_beside_a_program_that_keeps_filling_…` inspect folders that lie away from their nodes' keys, and now pass `--key-file`.

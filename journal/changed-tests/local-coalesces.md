# Tests that changed with local coalesces and revisions

Each failed because it waited for, or asserted, a mechanism that is gone. See [the coalescing entry](../coalescing.md).

| Tests | What was wrong | Now |
| --- | --- | --- |
| `pruning.rs` | They counted the coalesce's requests. | `coalescing.rs` has the same faults, after a given number of merges. The test of an epoch between a copy and its pruning is deleted. |
| `full_coalesces.rs`, `waiting_overwrites.rs` | They held the copies, and expected overwrites to wait or fail. | The merges are delayed, and the overwrites must succeed. Those about late writes hold the guest's requests instead. The one about a wait in vain is deleted. |
| Three in `layers.rs`, two in `accepted_losses.rs`, one in `lost_hints.rs` | They attacked or interrupted a coalesce's transfer. | They do the same to a flattening. |
| Three in `damage.rs`, one in `reconciling.rs` | They asserted that the coalesce waits for a good copy. | They assert that it does not, and keep their reads. The last one scrubs, since no merge finds rot. |
| Three in `absent_orphans.rs`, three in `given_up_changes.rs` | They steered the copies. | They place the removal, or a drive's merge, at that moment. |
| The one about a reopened layer in `reconciling.rs` | No layer is reopened. | It has the same faults, with the removed snapshot unreconciled. |
| `the_first_read_after_a_reconciliation_waits_for_a_round_trip_to_the_voters` | Its reader was the only writer, which is owed nothing by a reconciliation. | The reader is another host. A new test covers a flattening. |
| Two in `backlogs.rs` | They grew a disk to make an epoch. | They change a weight. |
| One of membership, one of consensus | They expected epochs of growths and removals. | They expect none. |
| The store's tests of loans and pruning | Both are deleted. | Two merge instead, and two are deleted. The seeds that pruned now merge. |

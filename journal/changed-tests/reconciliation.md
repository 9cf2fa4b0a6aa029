# Changed tests: reconciliation

These tests kept a snapshot unreconciled by stopping a replica. A reconciliation no longer waits for that.

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| *sim* `a_snapshot_is_usable_on_its_own_host_while_a_replica_is_away_and_is_reconciled_once_it_returns` | It required that the snapshot stays unreconciled, which is the bug. | `a_snapshot_is_usable_on_every_host_while_a_replica_is_away` is the same story, read on another host. `a_snapshot_is_usable_on_its_own_host_before_it_is_reconciled` keeps the other half. |
| *sim* `a_block_that_a_gateway_hides_on_a_replica_that_then_reboots_does_not_change_another_host_s_clone`, `a_write_that_waits_for_its_clone_s_base_to_be_reconciled_is_not_overtaken_by_a_later_one` | Their reads no longer waited. | They hold up the nodes' own I/O, and assert all that they did. The stories in `left_out.rs` check the case in which the reconciliation goes on. |
| *sim* `a_disk_that_is_rolled_back_to_an_unreconciled_snapshot_reads_one_way_on_another_host`, `a_disk_that_is_rolled_back_waits_neither_on_its_own_host_nor_for_later_snapshots` | They passed, but no longer met an unreconciled snapshot. | Staged in the same way, with the same assertions. |
| *sim* `a_coalesce_of_an_unreconciled_layer_leaves_the_older_layer_to_be_reconciled` | Its mechanism is gone: no unreconciled layer is coalesced. | `a_coalesce_waits_until_its_source_is_reconciled`, with a mutant, and `a_coalesce_or_a_flattening_does_not_copy_a_hidden_block`. |
| *cluster* `the_export_of_a_snapshot_waits_until_its_replicas_have_been_compared_unless_told_not_to` | The export no longer waits for a stopped node. | The node is paused instead, within a long lease, with the same assertions. |
| The stories' `clone_disk` | It did not know what a clone of a clone inherits, and so called a right answer wrong. | It allows the last acknowledged write of the nearest ancestor that has one, and nothing else. |

## Review

Each change above was read against the old test. All are as strict.

- The restaged stories keep every assertion. Held-up I/O would by itself keep a flattening from starting, so that story rightly gained an assertion that the flattening is not ready.
- `a_coalesce_waits_until_its_source_is_reconciled` looks only at the state, which is also what refuses the coalesce's end.
- `a_gateway_cannot_end_a_coalesce_before_its_blocks_are_copied` could have become empty, since an unreconciled source now refuses that event too. It still fails with its mutant.
- Not listed above: the slow guest's round trip went from three leases to six. That is harder, and the story fails with the mutant `gateway_gets_no_long_gap`.
- Not listed above: `removing_a_snapshot_frees_its_space_in_a_full_cluster` moved, with the same writes and assertion. The store's tests gained seeds that prune, and their other seeds draw as before.

## Since the review

`a_hidden_block_stays_hidden_although_a_forced_quorum_gives_up_the_reconciliation` was an expected failure that asked for the earlier content. The log no longer has that, so it now asks that the read waits and that status shows the loss,
like the story about exclusions.

A second review read that. **It is weaker** in the same way: it forbids the silent change, but accepts a slot that waits for the operator, and reads nothing after `accept-loss`.
Unlike that story, this one has no counterpart in which no read has relied on the entry, so a needless loss there would pass.

## After the second attack

| Test | Why it changed | What is now as strict |
| --- | --- | --- |
| `a_read_waits_for_the_only_good_copy_although_its_replica_is_left_out` | It failed, because the damaged replicas now repair themselves from the one that is left out, so the read no longer waited. | That repair's data is held up for good. The assertions are the same, and `read_ignores_left_out_copy` is still caught. |
| `a_left_out_replica_s_other_data_does_not_replace_a_block_of_which_only_stamps_are_left` | It is fixed. | Only `expect_failure` is gone. |
| `a_hidden_block_stays_hidden_although_a_forced_quorum_gives_up_the_reconciliation` | It had been judged weaker, above. | It keeps its staging and assertions, with one more write, and goes on to accept the loss and read from every quorum. It reads a new clone, because the checker forgives an accepted loss only in a disk's own slots. `a_forced_quorum_may_give_up_a_reconciliation_on_which_no_read_has_relied` is the counterpart that was missing. |

## Review of the changes after the second attack

- `a_read_waits_for_the_only_good_copy_although_its_replica_is_left_out` is as strict. Only the staging changed: the repair that would end the wait is held up, and the read must still stall and then return the data.
- `a_hidden_block_stays_hidden_although_a_forced_quorum_gives_up_the_reconciliation` keeps its assertions, and now requires an error for the waiting read, a marked snapshot, one content from every quorum and the acknowledged write.
  It cannot ask for the earlier content, which the log no longer has. Its counterpart fails if the slot needs the operator without cause.
- `an_orphan_write_stays_ruled_out_although_a_forced_quorum_gives_up_the_exclusion` only gained a write and assertions.
- **Not listed, and weaker:** `no_answer_is_wrong_whatever_happens_while_a_replica_is_excluded_or_left_out` had been given a wait before each open, after some seeds were refused. That hid [a bug](../bugs/open-is-refused-by-an-old-view.md), which is fixed. The wait is gone.

## After the third attack

| Test | Why it changed | What is now as strict |
| --- | --- | --- |
| `a_left_out_replica_s_other_data_does_not_replace_a_block_of_which_only_stamps_are_left` | It waited for the inspection to end by itself, which [destroyed an honest copy](../bugs/unconfirmed-last-copy-is-destroyed.md) in the same state. | It requires that the block still waits for the operator after two minutes, and replaces the hiding drive. The last assertion is the same. |

Someone else checked that change, from the differences. It is as strict: the hidden data is wiped before the last assertion, but the block must still be damaged on both others before that, which it would not be had they taken the data.

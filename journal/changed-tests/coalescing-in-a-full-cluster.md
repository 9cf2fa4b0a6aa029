# Coalescing in a full cluster

| Test | Why | What is as strict |
| --- | --- | --- |
| `a_coalesce_frees_nothing_until_a_replica_that_lost_power_has_been_verified`, and its mutant `prunes_under_a_verification` | Deleted. It checked the very mechanism that [held a coalesce up for ever](../bugs/full-replica-holds-up-a-coalesce.md). | `a_read_does_not_count_on_a_resync_that_a_coalesce_has_overtaken` stages the stale read that the mechanism prevented, and fails under the mutant `overtaken_resync_counts`. |
| `removing_a_snapshot_frees_its_space_although_a_replica_that_lost_power_is_too_full_to_catch_up` | It is no longer expected to fail. Its end, which stopped the node as a way out, is gone. | The same steps and assertion, and the cluster must then settle with the node running. |
| `a_snapshot_is_reconciled_although_one_replica_is_away_and_another_is_too_full_to_catch_up` | It expected what [would risk a snapshot's only copy](../bugs/snapshot-cannot-be-read-in-a-full-cluster.md#why-the-rest-must-wait). | `a_snapshot_waits_for_space_or_for_the_third_replica_while_one_is_away_and_another_is_too_full_to_catch_up` has the same steps, asserts the wait, and takes both ways out. |

## Review

- **The deleted story** checked a mechanism, and its replacement checks the answer. Under the mutant `overtaken_resync_counts` that fails with a stale read. As strict.
- **The story that is no longer expected to fail** keeps its steps and its assertion, and now also runs with a wiped replica. Stricter.
- **The accepted wait** was weaker than its proof allows. The two runs cannot be told apart, so a block that the full replica lacks must wait, and with it the reconciliation's end, which the story asserts.
  But the proof says nothing of a block that both running replicas have, and a read of that waits too. That part is an expected failure and a known issue again: `another_host_reads_a_block_that_a_full_replica_has_while_a_third_is_away`.

## The simulator and the overwrite that waits

By a review that had no part in the changes. Neither followed a failed test.

| Change | Verdict |
| --- | --- |
| `FullUntilPruned` counts as a refusal by a full store. | As strict. A store gives it only where it gave `Full` before, and the simulator still asks the store whether it is full. So the same errors are excused. |
| Seeded runs wait two leases for a coalesce. | No limit has changed. It is a new timer, scaled like the others so that a run reaches its end. The stories use the real 20 s. |

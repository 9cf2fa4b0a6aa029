# Tests that were changed after they failed: third copies

| Test | Why it failed | What is now as strict |
| --- | --- | --- |
| `a_late_page_of_a_resync_cannot_bring_back_what_a_former_replica_had` | The replicas now compare a disk once its gateway is gone. The incoming replica so fetched the orphan write before the handover, and the first read rightly returned it. | The pages to the incoming replica are held up too, and the take-over and its repair come before the page. The assertions are the same, and the mutant `resync_page_skips_epoch_check` is still caught. |
| `a_guest_that_has_moved_with_an_unclean_disk_settles_what_it_reads` | The source now excludes the absent replica, so the destination's read rightly no longer waits. | Consistency checks are held up, so there is no exclusion. The assertions are the same, and `destination_ignores_orphans` is still caught. |
| `a_node_of_a_full_cluster_catches_up_on_the_stamps_that_reads_stored_in_the_reserve` | After an exclusion the reads store no stamps, so none used up the reserve. | The same change. `stamps_get_no_reserve` is still caught. |
| `an_orphan_write_stays_ruled_out_although_a_forced_quorum_gives_up_the_exclusion` | It was an expected failure that asked for the older data. [The fix](../bugs/forced-quorum-gives-up-an-exclusion.md) makes the loss loud instead, so the read gets no answer. | It asserts that the read waits and that status says `DATA_LOST`. The mutant `exclusion_is_not_recorded` is caught. |

## Review

The first three rows are as strict as before. Each changes only the staging, and keeps its assertions. Their mutants were applied by hand, and each story failed at its own assertion.

The expected failures that moved to `exclusions.rs` are unchanged. The one that moved to `lost_hints.rs` now asserts more. The other changes to tests only add a field to `Detach`.

The last row is the review's own change, and a second review read it. **It is weaker.** The expected failure asked for the older data. The story now accepts a slot that waits for the operator, and does not look at what is read after `accept-loss`,
when the orphan may show. It still forbids the silent wrong answer, with the same staging. `a_forced_quorum_may_give_up_an_exclusion_on_which_no_read_has_relied` keeps a cluster that always reports a loss from passing.

That story now goes on to accept the loss. It asks that the waiting read fails, that every quorum then shows one content, and that a write from after the exclusion is still there. The orphan write may be that content.

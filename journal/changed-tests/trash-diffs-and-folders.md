# Tests that pinned the early purge, quick diffs and shared folders

| Test | Change | As strict? |
| --- | --- | --- |
| `the_trash_gives_its_oldest_disk_up_before_the_cluster_is_nearly_full`, `a_guest_that_fills_the_drives_before_the_trash_is_purged_is_refused_until_then_and_loses_nothing` | Both demanded [the early purge](../bugs/trash-is-purged-early.md). Their successors demand that the trash stays. | Yes. The story still checks that a purge frees the space, and that every write is there. |
| `the_diffs_of_an_earlier_release_still_apply_and_still_know_their_base` | [The quick diff](../bugs/quick-diff-fits-another-base.md) must be refused first, and then gets `--force`. | Stricter. |
| `a_diff_that_does_not_fit_a_disk_leaves_it_as_it_was` | It exports with `--quick` first, and tries that diff on one more wrong disk. | Stricter. |
| `a_restored_node_is_vouched_for_only_if_the_operator_repeats_without_on_it` | [Two tests](../bugs/upgrade-vouches-for-a-restored-node.md) demand that it is not, even with the option. | Stricter. |
| `a_drive_that_hangs_from_the_start_is_named_as_hanging` | It waits for the word "hangs", which comes after ten seconds, and then for the drive's return. | Yes. |
| `what_cannot_be_a_drive_is_refused_and_so_is_giving_up_one_that_may_be_needed`, and one test each of the web page and the package | They add [a folder beside the node's store](../bugs/file-system-counts-several-times.md), and now give it a capacity. | Yes. No assertion changed. |

# A new disk overwrote the last copy of a removed one

- **Found by** the model of mirrors, once it had the product's way of finding a copy.
- **How it showed.** A mirrored disk is removed, perhaps by mistake, and another gets its name and group. The guide says that the standby keeps a removed disk's copy, but the new disk's first point replaced it.
- **Cause.** A copy was known only by its name.
- **Fix.** Each part of a point names its disk by a digest of its first cluster and id, and the copy's mark keeps that through every move. Before a full copy of another disk, the runner renames the old copy to `NAME.old-ID`.
- **Cost.** One entry of the log for each new copy, and the old copy's space until the operator removes it. A copy from 0.4.0 learns its original with its next diff. If a full copy comes first, the old one is kept needlessly. The cure needs format 5 at the standby.
- **Test.** `a_new_disk_does_not_overwrite_the_last_copy_of_the_one_that_had_its_name_at_either_site`, and the model's flaw `finds-copy-by-name`.

The model also found two smaller bugs. [Its entry](../mirror-model.md#what-we-had-wrong) has their stories, and these are their tests:

- `an_old_source_that_has_lost_a_demoted_disk_lags_until_that_has_been_copied`
- `a_demotion_names_a_disk_that_has_joined_while_it_ran`

# Undeleted backups were hidden, and deleted again

Outside testing of 0.4.0 found this. After a mistaken `forget` was undone in a bucket with versions, the points were not listed, and the runner deleted them. A `forget` that could not delete hid them too. On a full store, `forget` failed.

**Cause.** A deletion began by writing the mark `pruned`, which hid the chain and told everyone to finish the deletion. It came back with the rest.

**Fix.** The manifests go first. The new mark hides nothing, and a deletion goes on without it. A chain with 0.4.0's mark is listed as damaged, since its data went first, and can be restored. [The design](../the-store-is-not-a-local-disk.md) has the options and the cost.

**Test.** `a_backup_whose_deletion_was_refused_or_undone_restores_and_stays`, and `a_store_that_is_full_gets_its_point_later_and_can_be_emptied`.

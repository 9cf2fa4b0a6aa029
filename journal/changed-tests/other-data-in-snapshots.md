# Other data in reconciled snapshots

`a_reconciled_snapshot_has_one_content_although_two_copies_rot_during_a_move` held two fetches until the layer was reconciled. With [the fix](../bugs/repair-hides-other-data.md#during-a-move) the reconciliation waits for them, so the story could not go on.
It now holds them for up to a minute, and demands the reconciliation after the handover. Its faults and its comparison of all three copies are the same. Without the fix it still fails because the copies differ.

The first drafts of two new stories of [a drive that is put back](../bugs/put-back-drive-changes-a-snapshot.md) failed, and were never committed:

- `a_drive_that_is_put_back_waits_for_an_absent_replica_s_checksum` read the replicas while an epoch began, and was refused as stale. It now lets a minute pass first, as its neighbours do.
- `a_drive_that_is_put_back_brings_no_other_data_into_a_snapshot_although_no_checksum_is_left` is expected to fail. Its draft settled the cluster, whose audit found the other data before the story's own assertion did. It now lets a minute pass instead.

## Review

By a review that had no part in these changes.

- **The story of a move** was made wrong by the fix, whose point is that wait. Without the fix it still fails: the copies were "forged", "tuesday" and "forged". With it, the reconciliation must still end, and the comparison is no longer expected to fail.
- **The two drafts** were judged by this account. The first story still requires all three copies. The second accepts no failure but its own assertion's.

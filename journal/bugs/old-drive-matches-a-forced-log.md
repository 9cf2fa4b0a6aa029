# An old drive passes for proven if a forced quorum gives up its node's later rejoin (open)

## How it showed

In the simulator. A is stopped cleanly, and its drive is copied. A rejoins, and acknowledges a write with B. Then B loses its log, A gets the copy back, and the operator forces a quorum with C's log, which lacks that rejoin.
A was trusted and proven, so that A and C could answer without the write.

## Cause

The closed drive is of the latest rejoin that the forced log knows. The host's note was of the later rejoin, but a closed drive was preferred to any note, and the log ignored a note of a rejoin that it did not know.

## What was tried

It is fixed if the host still has its note. A later note of the same store now counts, and the drive is distrusted. A process uses the note that it has found for its first rejoin only.

Without the note, A and C are exactly as in a run in which A never started again. Only B's store differs, and B may be away. So the only cure is that no clean stop proves a drive after a forced quorum.
That was not built: a cluster that is shut down and loses a node would need `accept-loss` as well as `force-quorum`, and its operator would take the same drives as they are.
`force-quorum` already says that it may lose writes if a node was restored from a backup.

## Cost

If a node has run on an older copy of its own store, putting the newer one back no longer ends `DATA_LOST` while the host keeps that run's note.

## Test

`a_note_exposes_an_old_drive_although_a_forced_quorum_has_given_up_the_note_s_rejoin` and `a_note_of_a_rejoin_that_was_given_up_counts_against_its_node_only_once`.
`a_drive_from_an_earlier_clean_stop_is_not_believed_although_a_forced_quorum_has_given_up_the_next_rejoin` is expected to fail.

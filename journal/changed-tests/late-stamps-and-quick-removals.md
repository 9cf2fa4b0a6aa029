# Tests that changed with the errors for late stamps, and the end of starving by removals

None has been reviewed yet.

| Test | What it did | What changed |
| --- | --- | --- |
| `a_snapshot_whose_removal_was_given_up_shows_no_later_data_once_the_loss_is_accepted` | It looked at the replicas' layer, which must keep the later write for the disk. | It reads as a guest does, through a clone and after a roll-back, and demands an error. It tells the checker to allow that for this block. |
| `a_clone_is_read_although_snapshots_of_its_origin_are_removed_faster_than_a_round_trip` | Each removal came while the requests were held. | It comes while the answers are held, which also starves work of one round trip. |
| `a_write_ends_once_two_replicas_have_reserved_its_space` | It pinned seed 91090852 as an expected failure. | [A story](../bugs/write-waits-for-a-fill-that-does-not-fit.md) replaces it, since any change alters a seed's course. |

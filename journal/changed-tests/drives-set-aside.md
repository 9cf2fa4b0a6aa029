# Tests that changed when drives began to be set aside

A drive that relies on a lost entry [now waits for the operator](../bugs/vanished-disk-leaves-no-sign.md).

| Was | Is |
| --- | --- |
| Stories waited after a forced quorum until all nodes took requests: in `forced_quorums.rs`, `given_up_changes.rs`, `absent_orphans.rs` and `reconciling.rs`. | They wait for the same, and accept the loss of entries meanwhile. Their faults and assertions are unchanged. |
| `a_disk_whose_creation_was_given_up_vanishes_in_silence_if_its_drives_hold_no_other` asserted the silence. | `a_disk_whose_creation_was_given_up_is_reported_and_kept_although_its_drives_hold_no_other`. It and its sibling also check the blocks, and no longer put deletions off. |
| The simulator's operator accepted only lost slots. | It also accepts lost entries, but only after it has forced a quorum. |

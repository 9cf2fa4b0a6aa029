# Tests that changed when gateways began to vouch for drives, and to log floors

None has been reviewed yet.

| Test | What it did | What changed |
| --- | --- | --- |
| `one_dead_drive_beside_an_unverified_and_a_vacant_seat_cuts_no_guest_off` | It waited for the slot to be lost, and accepted that. | It demands the same answer with no operator, and that the orphan write is gone. |
| `one_dead_drive_beside_a_stand_in_that_has_lost_power_cuts_no_guest_off` | The same. | It demands the same answer with no operator. |
| `older_data_is_read_if_both_drives_that_acknowledged_a_write_lose_it_unnoticed` | Its gateway died only after the drives were back, which is now cured. | It dies with them, as in the proof. |
| `a_lost_block_is_named_although_a_replica_restarts_before_it_is_listed`, and its like | They read a whole block. | They read half, so as to share their scene with a partial write. |
| `an_old_drive_that_a_heartbeat_exposes_is_reported_lost_beside_a_replica_that_was_just_filled` | Its gateway ran throughout, and it demanded a stall that a vouch now ends. | The gateway loses power too, and the demands are the same. |

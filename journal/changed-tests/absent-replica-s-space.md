# An absent replica's space

A gateway now [takes an absent drive at its last word](../bugs/write-fails-while-a-replica-with-space-is-away.md#fix).

| Test | What it assumed | What changed |
| --- | --- | --- |
| `with_one_replica_full_and_one_absent_a_write_is_refused_if_the_slot_is_nearly_full_and_waits_if_not` | `ENOSPC` although the absent replica has room, which is the bug. | `with_one_replica_full_and_one_absent_a_write_is_refused_if_that_was_full_too_and_waits_if_not` demands the refusal where the absent replica was full, whatever the third has. |
| `a_write_ends_beside_a_lost_seat_and_a_full_stand_in` | That seed 6043525 takes one course. Any change of timing alters that. | A story of the same name stages the case. |

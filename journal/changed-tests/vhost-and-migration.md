# Changed tests: vhost-user-blk and migration

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| The unit tests of `AnswerOrder` | That mechanism is gone. | `repeated_writes.rs`, which now calls the rule itself and not a copy of the frontend's lines. |
| `a_repeated_write_does_not_come_back_*` | A request may now be left in its ring, so the staging no longer insists that it is begun. | They also require that every request is answered in the end, and look at all that the sector has held. |
| `..._although_a_new_gateway_serves_another_queue_first`, an expected failure | It started each queue only when it first served it, which QEMU does not. | It starts both first, and passes. The old staging is still an expected failure, `..._although_the_hypervisor_enables_one_queue_before_it_starts_the_other`. |

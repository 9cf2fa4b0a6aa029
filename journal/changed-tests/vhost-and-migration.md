# Changed tests: vhost-user-blk and migration

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| The unit tests of `AnswerOrder` | That mechanism is gone. | `repeated_writes.rs`, which now calls the rule itself and not a copy of the frontend's lines. |
| `a_repeated_write_does_not_come_back_*` | A request may now be left in its ring, so the staging no longer insists that it is begun. | They also require that every request is answered in the end, and look at all that the sector has held. |
| `..._although_a_new_gateway_serves_another_queue_first`, an expected failure | It started each queue only when it first served it, which QEMU does not. | It starts both first, and passes. The old staging is still an expected failure, `..._although_the_hypervisor_enables_one_queue_before_it_starts_the_other`. |
| `a_read_that_stalls_in_its_repair_does_not_keep_*`, an expected failure | It passes. Its cluster has a third gateway, for the disk's next host. | The same wait. It also requires an unclean disk, and that the late repair changes no answer. |
| `the_arguments_of_other_programs_are_not_read` | It had not failed, but could beside a second run of itself. | It looks for its own arguments, where it looked for its own id. |

# Changed tests: vhost-user-blk and migration

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| The unit tests of `AnswerOrder` | That mechanism is gone. | `repeated_writes.rs`, which now calls the rule itself and not a copy of the frontend's lines. |
| `a_repeated_write_does_not_come_back_*` | A request may now be left in its ring, so the staging no longer insists that it is begun. | They also require that every request is answered in the end, and look at all that the sector has held. |
| `..._although_a_new_gateway_serves_another_queue_first`, an expected failure | It started each queue only when it first served it, which QEMU does not. | It starts both first, and passes. The old staging is still an expected failure, `..._although_the_hypervisor_enables_one_queue_before_it_starts_the_other`. |
| `a_read_that_stalls_in_its_repair_does_not_keep_*`, an expected failure | It passes. Its cluster has a third gateway, for the disk's next host. | The same wait. It also requires an unclean disk, and that the late repair changes no answer. |
| `the_arguments_of_other_programs_are_not_read` | It had not failed, but could beside a second run of itself. | It looks for its own arguments, where it looked for its own id. |

## Bounds on pauses

`a_guest_migrates_there_and_back_*` had failed twice under load, and both messages were lost. Its slowest write follows the load:

| Beside | Runs | Slowest write of each run |
| --- | --- | --- |
| other work on 32 cores | 12 | 33 to 160 ms |
| 4 more runs and 6 busy loops, on 4 cores | 5 | 98 to 148 ms |
| 4 more runs and 52 busy loops, on 4 cores | 5 | 214 to 655 ms |

Three of the last five had the old bound, and failed at it. In the other two the kernel counted about 2 s of threads' waiting for a processor, within a pause of 216 or 266 ms.
That the two lost failures were the same is inferred. Load from another session does less, since the kernel shares the processors between sessions first.

So the test was wrong to hold Paddock to the time that other programs take. It now takes off the time in which a thread of the cluster or of QEMU waited for a processor, up to 800 ms.
**On a busy machine that is weaker:** the guest always waits there, so the bound is a second. The story `a_guest_s_first_write_after_it_has_moved_takes_at_most_200_ms_even_with_a_node_stopped` has the old bound on the simulator's clock, under any load.

`no_request_in_a_vhost_user_queue_*` bounds each stall at a second again, with the same time taken off. Under a load average of about 100, its stalls were up to 390 ms. Made to last 1.8 s they just passed there, and at 2.5 s they failed.
It sees only a stall that is longer than all before it.

## Review

By a review that had no part in these changes.

- The tests of repeated writes, of the stalled repair and of the arguments are as strict as before. The expected failure with queues that are enabled one by one now passes, and also covers a pause.
  Its queues now share one memory, and the test of a reset now clears the ring, as a driver must. The review made those two changes.
- **The bound on a migration's pause was not as strict.** The waits of all threads are added up, so under load they excused whole pauses: 110 of 110 ms, and 81 of 81. A move that always took 900 ms would have passed.
  Now one move with all nodes up, and one with a zone stopped, must keep to 200 ms with nothing taken off. A slower move that waiting can explain is repeated, up to 20 times, and any other fails at once.
  Under a load average of 300 the first move of each kind sufficed. A pause that is slow only now and then can still hide on a busy machine, but not on a quiet one.
- The bound on a vhost-user guest's stalls had the same gap. One round of restarts must now keep to the second with nothing taken off.
- Both tests of a local client's late write fail if a missed snapshot gives up no writes. The story now has that mutant.

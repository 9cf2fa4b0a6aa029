# Changed tests: orders that nothing enforced

A review read the tests that have real processes, and ran them while every thread was held up at random. No assertion has changed.

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| *cluster* `a_drive_that_lost_its_last_write_in_a_blackout_waits_for_the_other_copy_although_the_gateway_restarted`, `a_drive_that_lost_its_last_write_waits_for_the_other_copy_although_no_replica_was_known_to_be_behind` | The first hung once. The voters had logged the drive's watermark between the write and the blackout, so they knew that it had lost data. The only other copy then has no verifier, and waits for an operator, as [promise 7](../../docs/promises.md) says. The tests need a drive that is not known to be old. | If status says that the drive is rebuilding, the read must still wait, and the scene is then staged anew. One of five scenes must pass every check, and a failed check is never repeated. A sleep before the blackout forces the case in both. |
| *nbd front end* `a_dead_gateways_socket_is_replaced_but_not_a_live_ones_nor_a_file` | It failed in 1 of 200 runs. It made its dead socket by closing a listener. But a child that another test is starting shares every descriptor until its program runs, and so kept the socket alive. | The socket's file is made with no listener. 600 runs passed. |
| *device* `what_one_backend_wrote_the_next_reads_back`, and the others in that file that open a store again | Such a child, `mount` or `umount`, keeps a closed store locked. This was not seen by chance. With the child held up for 0.1 s, 10 of 10 runs failed. | No child is started while one of them runs. With the same delay, 30 runs passed. |
| *cluster* `as_root_a_node_that_can_start_no_thread_answers_the_operator_and_stops_cleanly` | Such a child could keep the test's copy of the program open for writing, and Linux runs no such file. This is from reading, and was not seen. | `cp` makes the copy. |

With these changes, over 800 runs of the cluster tests passed while threads were held up for as much as 220 ms. So did 179 of them in one process whose children kept its descriptors for 150 ms.
With 600 ms, ten runs gave up waiting: one roll got no answer in time, and under load `wait` rightly kept finding a replica behind. Those tests are unchanged.

## Review

By a review that had no part in these changes.

- **The blackout tests were wrong.** If the old drive is known to have lost data, the other copy's verifier has returned without its data, and promise 7 asks for an operator. With a sleep before the blackout, 30 of 30 scenes ended in that wait.
- **Staging the scene anew is no rerun until it passes.** Only that one report of status ends a scene early. Any failed check fails the test at once, and so do five such scenes, as both tests did with the sleep.
- **They were weaker in one way, which is mended.** A scene that was given up never started the other copy's node, so it would have missed old data that is served after its return. It now does, and the read may wait or bring the new data, but no other.
- **One gap remains.** The test takes status's word that the drive was noticed. A fault that distrusts such a drive without cause, and only now and then, would pass. It would cost a wait, and no data.
- **The other three** keep their assertions. The dead socket is the same to `bind` and `connect`, and the lock only keeps tests apart.

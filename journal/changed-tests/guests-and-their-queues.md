# Changed tests: guests and their queues

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| `naming_the_next_destination_takes_the_disk_*`, while it was written | It also named a dead source as the destination, which is refused for another reason. | It names the source only while that runs. |
| The test hypervisor in `vhost/hypervisor.rs` | No test had failed. It used two queues without accepting `VIRTIO_BLK_F_MQ`, and would now get no notes. | It accepts that feature, as a driver must. |
| `a_gateway_that_stops_finishes_a_reply_*`, while it was written | Without its fix it failed by only 64 KiB of 4 MiB. | It reads 16 MiB, which is stricter. |

## Review

By a review that had no part in these changes, from the committed code. The drafts of the first and last were never committed, so only their reasons and their final forms could be checked.

- The draft about the next destination was wrong: a dead gateway is refused as a destination before the new rule is reached. The test still requires the new refusal, and an unchanged ownership, for a live and for a dead source.
- The test hypervisor was wrong, since a driver may not use a second queue without that feature. With it the gateway keeps the same notes as before, and no assertion changed. `start_log` sets the features again without it, which is harmless while no queue is started afterwards.
- The test of a stop is stricter: it requires every byte of a reply that is four times the socket's buffer.

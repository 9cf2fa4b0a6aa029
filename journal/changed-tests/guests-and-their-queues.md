# Changed tests: guests and their queues

| Test | Why it changed | What is as strict now |
| --- | --- | --- |
| `naming_the_next_destination_takes_the_disk_*`, while it was written | It also named a dead source as the destination, which is refused for another reason. | It names the source only while that runs. |
| The test hypervisor in `vhost/hypervisor.rs` | No test had failed. It used two queues without accepting `VIRTIO_BLK_F_MQ`, and would now get no notes. | It accepts that feature, as a driver must. |
| `a_gateway_that_stops_finishes_a_reply_*`, while it was written | Without its fix it failed by only 64 KiB of 4 MiB. | It reads 16 MiB, which is stricter. |

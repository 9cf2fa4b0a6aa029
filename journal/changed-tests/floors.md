# Tests that changed with floors

A gateway now [fails a read that is older than its own write](../floors.md).

| Test | What it assumed | What changed |
| --- | --- | --- |
| `older_data_is_read_without_the_rotten_last_copy_of_a_write_that_another_drive_lost_unnoticed` | The stale read. | `a_block_that_has_failed_gives_no_older_data_to_a_read_that_misses_its_rotten_last_copy` demands the error both times. |
| `older_data_is_read_if_both_drives_that_acknowledged_a_write_lose_it_unnoticed` | It failed at the audit of the drives, before its read. | It ends the gateway, and is expected to fail at the read. |
| `older_data_is_read_if_one_drive_loses_a_write_and_the_operator_gives_up_the_other` | It passed on the stale read. | It is an expected failure. |
| The simulator's check of errors | That only rot explains `EIO`. | It also excuses a block that was last written before two drives of its slot went back unnoticed, or one did beside an accepted loss. |
| Its audit of two copies | That such a run ends there, as having lost a write twice. | It excuses the same writes, so the run goes on to its reads. |
| `a_write_is_lost_with_both_drives_that_acknowledged_it` | It passed on the older data. | It is an expected failure, which names that very data. |
| The seeds' trial beside a silent node | That only rot leaves a block whose read waits for every replica. In seed 266, one drive lost a write, the other was given up, and the floor rightly failed the block. | It also excuses a read of a block that has a logged floor, if the record of harms shows such a double loss since the block's last write. A review (model-labelled) found the first form too wide, which took any block of the slot. |
| `another_host_does_not_read_the_data_before_a_write_that_is_lost_just_after_its_disk_was_closed` | As an expected failure, that the drives stop while the close is under way. | It waits for the release, and demands a lost slot. The story that ends with `sealed_while_both_drives_were_down` demands the error. |
| `every_lost_write_of_a_busy_disk_gives_an_error_although_that_was_closed_while_both_drives_were_down`, and the story that ends with `used_up_its_disk_s_floors` | As expected failures, that the disk is released while both drives are down. | The disk [now waits](../bugs/last-writes-leave-no-trace.md). They let four leases pass, start the drives, wait for the release, and demand the error. |

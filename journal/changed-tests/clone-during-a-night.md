# A clone during a night of snapshots

`a_guest_on_a_new_clone_does_not_wait_for_the_snapshots_of_all_other_disks` was an expected failure. With the cure it kept its name and its limit, but got another scene. That has 150 disks in place of 200, two slow transfers at a time, and a writer that has closed the disk. Half of the snapshots must be left when it begins, and no longer three quarters.

[A review](review-after-5afeaddb.md) found that weaker. So we put the old story back, and **it failed**: 104 of 188 snapshots ended before the read, where it allows a quarter.

| Disks in the night | Snapshots that end before the read | The read |
| --- | --- | --- |
| 200 | 104 of 188 | 101.6 ms |
| 1,000 | 104 of 988 | 101.7 ms |

The read does not wait for the night. It waits for [its own next try](../transfers-take-turns.md), which comes after 100 ms, and a night of 200 disks is half over by then. So the story's measure was wrong for so small a night.

`with_the_default_tuning_a_guest_on_a_new_clone_of_an_open_disk_does_not_wait_for_the_night` has the old scene. It demands the old quarter of 1,000 disks, and a read within 150 ms at both sizes. It was not run on the code before the cure, and nobody else has reviewed it.

# After an accepted loss, the source overwrote the standby's good copy

Outside testing found it. The loss changed the snapshot from which the next diff was to be made, so the runner sent the damaged disk in full. The standby, which had the last copy of a confirmed write, replaced its data and removed its earlier point.

A group now sends nothing, and cannot be demoted, while one of its disks is marked as having perhaps lost data. The runner looks again after it has read each disk, which costs one request. The group lags until an operator acknowledges the loss, also if the mark is a false one.

Test: `a_standby_keeps_a_write_that_its_source_has_lost_until_the_loss_is_acknowledged`.

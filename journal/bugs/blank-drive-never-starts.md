# A node with a new, blank drive never started under systemd

## How it showed

A trial of [the mark on a device](start-formats-a-foreign-device.md#attack) swapped a node's loop device for a blank one of 8 TiB. The node asked for 600 s once, and read 403 GB in 60 s, so it needed 22 minutes.
Systemd, which the trial did not run, would kill it first, and the next start would read from the beginning. Nor did SIGTERM end the read.

## Cause

The whole read was one step of the start.

## Fix

It goes in steps of 256 MiB. After each, the node asks systemd for more time, and ends if it was told to. The log and the service's status say that `node replace-drive` skips the read.

## Cost

The read takes as long as before, and begins anew at each start. The node is away meanwhile, so its grace period can run out, and `systemctl start` waits.
A node on a device reads one more MiB at each start.

## Test

`as_root_a_node_that_reads_a_large_blank_device_asks_systemd_for_time_and_stops_when_told`. It listens in systemd's place.

## Attack

A second trial's 24 foreign bytes at the edges of steps were all refused. On 8 TiB the node asked for time 161 times in 6 s, and SIGTERM ended it in 0.04 s. systemd itself was not run.

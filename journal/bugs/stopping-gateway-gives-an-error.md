# A gateway that was started while its predecessor still stopped gave a VM `EIO`

## How it showed

Found by a trial of the clients, on real processes. A VM's write waited at a gateway that had been told to stop. A new process was started within those three seconds, and a client looked at the disk there. The write failed, although nobody had taken the disk.

## Cause

The new process took the host's claim over. The old one took that for the loss of the disk, and answered with an error.

## Fix

A gateway that is stopping hangs up where it would have said that the disk is lost. The client asks its successor, which knows.

## Cost

A client that really loses its disk during a stop learns that only when it reconnects.

## Test

*sim* `a_gateway_that_loses_a_disk_while_it_stops_hangs_up_and_gives_no_error`. The simulator runs one process for each host, so there a take-over ends the claim.

## Attack

On real processes, the overlapping restart gave no error in four runs, and still gave one with the earlier program. A trial also took the disk from a VM whose write waited at a stopping gateway, by `take-over`, by `remove --force` and by a migration, each on the Unix socket, over TCP and with a name. In all nine the VM got an error and the successor's data stayed; vhost-user-blk was not tried.

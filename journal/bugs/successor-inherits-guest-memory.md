# A restarted gateway kept the memory of VMs that had ended

## How it showed

Outside testing restarted a gateway under two VMs on vhost-user-blk, and ended them. All their 256 MiB stayed allocated, and a third VM could not start.

## Cause

The `vhost` crate receives files without close-on-exec. So the new process got each guest's memory twice: once in the handover, and once unknowingly through `exec`. The watchdog's `exec` had the same flaw.

## Fix

Both mark every descriptor above the standard streams as close-on-exec first. They do so before the spawn, since a hook in the child would make the standard library fork a large process.
A file that arrives between the two calls still leaks, until the next restart. So does what a predecessor of 0.4.0 passes on, which is why the changelog asks for a second restart.

## Cost

The flag needs Linux 5.11. An older kernel gets a warning in the log, and the old behaviour.

## Test

`a_restarted_gateway_lets_go_of_the_memory_of_a_vm_that_has_left`. No test covers the watchdog's path.

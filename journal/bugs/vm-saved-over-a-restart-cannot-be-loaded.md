# A VM that is saved while its gateway restarts cannot be loaded (open)

## How it showed

An independent test of the clients paused a VM on vhost-user-blk and saved it to a file, while its gateway restarted. The save succeeded, and QEMU 10.0 refused to load it.

## Cause

QEMU starts a paused VM's queues when it reconnects, and never stops them. So it saves their indices from before the new gateway's answers, beside a memory that has those. [A paused VM's migration](vhost-migration-loses-reads.md#attack) fails in the same way.

## What was tried

In the trial f9f9cdb5, a ring that was first started while QEMU logged pages did not run until the guest had queued another request. The saved guest was then restored.

The gateway gets the same messages and the same rings from a paused guest as from a running one that waits for its request. So the trial let one restart stall a running guest for its whole migration, and we removed it.

## Test

`a_guest_that_is_saved_while_its_gateway_restarts_is_restored` is expected to fail. `a_guest_whose_migration_began_while_its_gateway_was_away_is_served_during_the_copy` passes, and failed with the trial.

# After a gateway's crash, reads during a reboot cause a bulk catch-up

## How it showed

The node that returns fetches all that guests only read, and a clone takes space for it.

## Cause

On an unclean disk, a read that does not hear all three replicas writes the data again under a new stamp, to outrank any orphan write.

## What was tried

Nothing yet. Outranking orphans without copying changes a safety rule, and needs an argument first.

## Cost

None yet.

## Test

`a_node_that_reboots_while_a_gateway_crashes_does_not_fetch_what_guests_only_read`, which is expected to fail.

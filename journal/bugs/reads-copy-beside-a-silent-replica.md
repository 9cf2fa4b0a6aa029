# After a gateway's crash, reads copy their blocks while a replica is silent but not reported gone

## How it showed

In a story. The gateway could not reach one replica, which then fetched all that the guest had only read.

## Cause

Only an absent node can be [excluded](../exclusions.md). A present one may pass an orphan write on at any time, so a read that has not heard it must restamp.

## What was tried

No fix was built. To exclude a present node, every replica would first have to stop resyncing from it, which takes an epoch that a gateway may not make. A read that waited for the report instead would stall for a lease, or for good beside a hung drive.

## Cost

None.

## Test

`a_node_that_is_silent_while_a_gateway_crashes_does_not_fetch_what_guests_only_read`, an expected failure.

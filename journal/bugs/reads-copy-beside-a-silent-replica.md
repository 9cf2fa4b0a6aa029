# After a gateway's crash, reads copy their blocks while a replica is silent but not reported gone

## How it showed

In a story. The gateway could not reach one replica, which then fetched all that the guest had only read.
The record does not say who found it.

## Cause

Only an absent node can be [excluded](../exclusions.md). A present one may pass an orphan write on at any time, so a read that has not heard it must restamp.

## What was tried

No fix was built. To exclude a present node, every replica would first have to stop resyncing from it, which takes an epoch that a gateway may not make. A read that waited for the report instead would stall for a lease, or for good beside a hung drive.

No cure on the gateway's side exists. Take two runs in which A and B have v1 and C is silent to the gateway, and in one of which C has an orphan v2. The gateway, A, B and the log are the same in both until C speaks.
A read that ends must return v1 in both. In the second, A may resync v2 from C at any moment, so before the read ends, either a quorum must have v1 under a higher stamp, or A and B must have agreed to take nothing from C.
The first is the copying. The second is a new protocol: an event that bars C, a wait until A and B have installed it and ended their sessions, only then the check, and a second event. That was judged too large for a cost that is only traffic.

## Cost

None.

## Test

`a_node_that_is_silent_while_a_gateway_crashes_does_not_fetch_what_guests_only_read`, an expected failure.

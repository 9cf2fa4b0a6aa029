# Status says "three copies" although a write since its gateway's last heartbeat has two

## How it showed

By reading, and then in a story. If the gateway dies just then, that lasts until it is reported gone, which takes up to a lease. By reading, `maintenance begin` has the same gap: it waits for fresh reports from nodes, and not from standalone gateways.

## Cause

Status sums up heartbeats, and only the gateway knows that a replica has missed a write.

## What was tried

No fix was built. Status would have to wait for every gateway's next heartbeat, and a lease for a dead one. [`paddock wait`](wait-passes-with-two-copies.md) does just that.

## Cost

None.

## Test

`status_does_not_say_three_copies_between_a_write_and_its_gateway_s_next_heartbeat`, an expected failure.

# With one replica full and one away, a write gets ENOSPC although the absent one has space (open)

## How it showed

[The list of promises](../../tools/audit/promise-list.md) says that a node's restart causes no error for a request that can be served later, and names this case as a breach.
The record does not say who found it.

## Cause

A gateway refuses such a write if no replica of the slot is known to have 256 MiB to spare. Otherwise it waits for the absent one.

## What was tried

Waiting was built first, and [failed the audit](../counting-space.md#one-holder-full-and-one-absent): in a full cluster with a zone down, the waiting writes filled the guests' queues, and held up their reads for as long as the zone was away.

No rule keeps both promises. Say that F is full, that A has a little space, and that X had a little when it was last heard.

- In one run X still has it. The write can be served when X returns, so it must not fail.
- In the other, writes to X's other slots took that space just before it fell silent. The cluster is full, so the write must fail, and no request may wait for the absent zone.

Only X knows which it is. The rule waits wherever some replica has much space, and so errs only where F is full and A would be within 256 MiB, after which the slot would refuse new blocks whatever X has. `NEAR_FULL` has warned by then.

## Cost

None.

## Test

`a_write_gets_no_error_while_one_replica_is_full_and_another_that_has_space_reboots` is the first run, and is expected to fail. `a_full_cluster_with_a_zone_down_serves_a_disk_that_needs_no_new_space` is the second.

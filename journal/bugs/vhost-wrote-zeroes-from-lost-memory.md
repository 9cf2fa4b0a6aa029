# vhost-user-blk wrote zeroes to the disk when a hypervisor's memory was lost

## How it showed

The memory was truncated under six large writes, and megabytes of the disk became zeroes.
Found by the outside check of cdf07e0.

## Cause

The loss is reported once. Other requests that completed in the same turn read the zeroes that had replaced the memory, and submitted them.

## Fix

After a fault the connection touches no guest memory, submits nothing and publishes no answer.

## Cost

None.

## Test

`writes_that_are_half_done_when_their_memory_is_lost_store_nothing_that_the_guest_did_not_give`.

## Attack

The script fails on the old program and behaves on the new. By reading, every path from guest memory to a submission or an answer passes a check for the loss, also after a message from the hypervisor.

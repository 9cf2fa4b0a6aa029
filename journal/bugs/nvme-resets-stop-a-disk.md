# Resets of its controller stopped a mapped disk with one stalled slot

## How it showed

An independent test of the connectors left 12 MiB of writes waiting for a slot, and reset the controller as Linux does at each timeout. After five resets, a read of a healthy slot was not answered.

## Cause

Each closed connection kept its stalled writes, until they had all 64 MiB of the disk's budget. Those connections also counted towards the disk's 64.

## Fix

The commands of an NVMe queue end with it. So the gateway withdraws those that only wait for a lock, as every repeat of a stalled write does. One that has begun stays, and keeps its order.
That alone failed the test after 30 resets, since a closed connection was charged for all its requests until the last had ended. It now pays only for those in flight.
Up to 1,024 closed connections no longer count. NBD is left alone, since its client may close and still count on its writes.

## Cost

None

## Test

*cluster* `resets_beside_a_stalled_slot_do_not_keep_a_host_from_the_other_slots`

## The same on vhost-user-blk

An independent test of 0.4.0 paused and resumed a VM whose write of 2 MiB waited for a slot. After seven pauses, reads of healthy slots hung.
Each stop of a queue gives its requests up, but only those of a connection that had ended were withdrawn. That condition is gone. Test: `a_stalled_write_takes_no_more_memory_with_each_pause_of_its_guest`.
By reading, a stalled read still leaves a copy at each pause, since reads share their lock and so have begun.

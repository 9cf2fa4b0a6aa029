# A VM never booted from vhost-user-blk with a queue of 256 or more

## How it showed

With QEMU's default firmware, SeaBIOS, and `queue-size=256`, the first read was never answered. Found by a trial of clients, with a real QEMU.

## Cause

[Another fix](repeated-vhost-write-comes-back.md) kept its notes in the used ring's `avail_event`, also for a guest that declines event indices. SeaBIOS leaves no room for that field behind its largest ring, and has the ring's size there.
The gateway took that for a note of a second queue, and waited for it. Had it gone on, it would have overwritten the size.

## Fix

A guest that declines both event indices and `VIRTIO_BLK_F_MQ` gets no notes: those bytes are neither read nor written. It has one queue, which needs none.
A queue begins its requests in order, so those that had been begun come first again, and whatever overlaps a write among them waits for its answer as before.

A guest that accepts several queues keeps its notes. The specification makes a used ring six bytes plus eight for each element, whatever the features, so they lie in the ring.

Rejected: notes in the ring's flags, since a driver without event indices may kick only if they are zero.

## Cost

None for a driver that follows the specification, and such a single queue is no longer limited to 255 requests.
Two kinds of driver without event indices would break it, and none is known: one that uses several queues without accepting them gets no notes, and one that accepts them must leave room for `avail_event`.

## Test

*cluster* `firmware_is_served_and_keeps_the_bytes_behind_its_used_ring`. *virtqueue* `no_write_comes_back_in_a_single_queue_with_or_without_notes` tries 4,000 random orders.

## Attack

On real processes, SeaBIOS boots with queues of 256 and 1,024, and three VMs each booted Linux twice while their gateway was killed eight times a boot.
Three Linux guests without event indices, two with one queue and one with two, checked their files through 151 live migrations and 53 restarts of their gateways, and found no error. That one queue needs no notes for overlapping writes was checked only by reading.

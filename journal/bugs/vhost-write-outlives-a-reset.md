# A vhost-user write that its guest had given up by a reset landed after a snapshot or a destination's read

## How it showed

Found by a trial of the clients, with QEMU 10.0.2. A gateway was cut off with a write waiting, and the guest reset its device. The VM then migrated and read the block, or a snapshot was taken.
When the network was back, the write landed. The block changed between two reads, or the disk had a write that the snapshot lacked.

## Cause

A stopped queue forgot its requests, but the gateway's core went on with them. It [gives up](ended-source-writes-behind-the-destination.md) only the writes of connections that have ended, and this one lived on.

## Fix

The requests of a stopped queue count as given up, and a snapshot or a destination's read ends their writes in the same way. The connection stays, since a queue that is started again repeats them anyway.

## Cost

The gateway's statistics count such a write as failed.

## Test

`a_write_that_a_guest_has_given_up_by_a_reset_does_not_appear_at_the_destination` and `a_write_that_a_guest_has_given_up_by_a_reset_does_not_land_after_a_snapshot` fail without the fix.
`a_guest_that_was_only_paused_for_a_snapshot_has_its_write_repeated_on_the_same_connection` guards the other side. Both of the trial's cases now pass with QEMU.

## Attack

A second trial ran 305 rounds with QEMU of held writes, a reset or a pause, and then a snapshot or a migration. All were right. The earlier program failed within three rounds.

## Why a queue may stop with a write in flight

The gateway answers `GET_VRING_BASE` after 200 ms at most, since QEMU stands still until then. The write may land afterwards. That gives no wrong answer:

| What follows the stop | Why it is safe | Test |
| --- | --- | --- |
| The guest uses the buffer for something else. | The data was copied when its part of the write began, and no further part begins. | `a_write_that_a_guest_has_given_up_by_a_reset_stores_nothing_that_its_buffer_gets_later` |
| It reads or writes those bytes on the same host. | Overlapping requests take effect in the order of their submission. | `a_write_that_a_guest_has_given_up_by_a_reset_does_not_land_on_its_next` |
| It writes them at a migration's destination. | That begins a generation, which fences the old write. | `a_write_that_a_stopped_queue_has_left_at_a_migration_s_source_does_not_land_on_the_destination_s` |

# A stalled read held up its disk's release or switch-over

## How it showed

The disk's next host waited until the read's replicas were back.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

A connection is closed, and a disk is detached, only once every operation has ended, although nobody wanted the read's answer any more.

## Fix

The gateway withdraws a stalled read that has written nothing that matters. At a switch-over the read waits outside, and fails once the disk has moved. If its client has gone and it has waited
for a lease, it is dropped unanswered. The same goes for a read that has yet to start, as one at a migration's destination.

A read that is already writing a required repair cannot simply be dropped. Like a guest's write, that may land at any time, so it [ends with its generation](stalled-repair-holds-up-a-release.md).

## Cost

A client that shuts its direction of the socket and goes on waiting for a stalled read is hung up on after a lease.

## Test

*sim* `a_stalled_read_does_not_keep_its_disk_attached_once_the_guest_has_gone`, `a_stalled_read_at_the_source_does_not_hold_up_the_switch_over`,
`a_stalled_read_is_not_started_over_while_its_disk_waits_to_be_detached`, and *cluster* `a_guest_that_ends_with_a_read_stalled_releases_its_disk`

## Attack

The withdrawal was read for anything that can still land afterwards. Only an optional repair can, and that changes no answer. The read that is not withdrawn [now has its own test](stalled-repair-holds-up-a-release.md).

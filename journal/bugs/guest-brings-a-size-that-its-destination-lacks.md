# A guest could move to a gateway that had not heard of its disk's growth

## How it showed

A disk grew after its migration's destination had opened it, while that gateway was paused. The guest wrote the new space at the source, moved, and got an I/O error for the same write.
A trial of clients suspected it from the code, and it was staged on real processes, over vhost-user-blk.

## Cause

A gateway fails a request beyond the size that it knows. That size is fresh when a client is admitted, and a guest learns a later one only from its gateway. But a guest that moves brings the source's size along.

## Fix

`disk grow` is refused while both sides of a migration have the disk open. At any other time, the guest's next gateway has yet to admit it, or is the one that tells it the size.

Rejected: letting a request beyond the end wait for a fresh view. That needs a new event, which any guest could cause at will.

## Cost

A disk cannot grow from the moment that its destination opens it until the old QEMU has ended, the guest has written at the destination, or the migration is cancelled.

## Test

*membership* `a_disk_does_not_grow_while_both_sides_of_its_migration_have_it_open`.

## Attack

On real processes, a trial raced `disk grow` 16 times against a vhost-user-blk client's opening at a destination whose gateway was paused. Each growth was refused, or the destination could write the new space; it also stayed refused when either gateway was restarted, and worked after `--cancel`.
A reader that stays at the source keeps it refused after the old QEMU has ended, too.

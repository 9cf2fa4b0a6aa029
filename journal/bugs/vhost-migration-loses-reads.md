# A gateway that ended during a live migration over vhost-user-blk left the guest with wrong data

## How it showed

Found by a tester of the clients, with QEMU 10.0.2, first under a random load. The source's gateway was stopped or killed while QEMU copied the memory. The migration succeeded, but the buffer of an answered read
held at the destination what it had held before the read. A guest would use that, and could write it to its disk.

## Cause

QEMU collects the gateway's marks of written pages once in each pass. Going by its source, it throws the log away when the connection ends, without collecting them.

## Fix

- A device that is started during a migration marks all of the guest's memory, and answers the hypervisor only after that. This also covers pages that were written before QEMU had shared the new log.
- If the migration ends before that, only the used rings are sent again. So before the gateway answers a read during a migration, it notes the hypervisor in them, and it clears that when the rings are stopped or the migration is given up.
  Another hypervisor that brings such a note is not served until its guest resets the device. The gateway logs why.

## Cost

- A migration sends all of the memory again whenever the device is started during it: after a gateway's restart, a pause or a guest's reboot.
- A guest that has read during its migration, and arrives while its last gateway is away, must be reset, or resumed at its source. That holds even if QEMU had already collected the marks.

## What remains

That guest still has the wrong data in its memory until it is reset. Only its disk is protected, and not even that if its driver declines event indices, or if both hypervisors get the same note, as one pair in 127 does.

We tried the one full cure that the protocol allows: to hold a read's answer back until QEMU has collected its marks. A read in a guest of 128 MiB, migrating at 1 MiB a second, then took 12 s, until the migration had ended.
Since a queue answers in order, that would freeze every migrating guest's disk for a whole pass, with no fault at all. We did not keep it. The cure belongs in QEMU, which has only to collect the log before it drops it.

## Test

`a_gateway_that_is_restarted_during_a_migration_has_every_page_sent_again` and `a_guest_that_is_migrated_while_its_gateway_is_away_writes_no_stale_page_to_its_disk` fail without the fix.
`a_guest_that_is_migrated_while_its_gateway_is_away_has_all_that_it_has_read` is expected to fail. They use the tests' own hypervisor.
With QEMU, the tester's case now has the right data if the gateway is started again, after SIGTERM and SIGKILL. If it stays away, the guest is served only after a reset.

# A take-over during a migration fenced only the source

## How it showed

A review of the manual found the caveat that `take-over` must be run twice during a migration. An operator who ran it once, and started the VM anew, was refused, while the guest could write on at its destination.

## Cause

The command promoted the standby, so that it could also finish the migration of a guest whose source had died.

## Fix

From format 5 it ends the migration first, which revokes the standby. Only the source's host is barred, since the destination's client is on record and the VM is often started anew there.

## Cost

After a source's death, the migration is finished by the destination's first write, by `disk migrate --finish`, by the removal of the source's token, or by `gateway evict`.

## Test

`a_take_over_during_a_migration_takes_the_disk_from_both_sides`

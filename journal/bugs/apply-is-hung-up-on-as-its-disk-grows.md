# `disk apply` failed if its diff grew the disk and the gateway had `reconnect_on_growth`

## How it showed

With no fault, the command said that the gateway had stopped, and left the disk unfinished. Found by a trial of clients.

## Cause

The command grows the disk. The gateway then hung up on every NBD client of that disk, and so on the command's own connection, which never reconnects.

## Fix

The gateway does not hang up on an import, an export or an apply for that reason.

## Cost

None.

## Test

*cluster* `a_diff_that_grows_its_disk_is_applied_although_the_gateway_hangs_up_on_the_clients_of_such_disks`.

## Attack

A trial had it in the program with which [the fix for awaited hypervisors](one-close-releases-an-awaited-disk.md#attack) was attacked, and reported nothing against it.

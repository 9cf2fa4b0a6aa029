# Commands were refused as "in use" just after a VM had ended

## How it showed

A script ended QEMU, waited for its exit, and ran `disk remove`, `roll-back` or `migrate --finish`. Over vhost-user-blk, 19 of 24 were refused. Over NBD it took a restart of the gateway. Found by a tester of the fix below.

## Cause

A hypervisor is now [awaited until its process ends](one-close-releases-an-awaited-disk.md), which the gateway notices up to 200 ms later. These commands did not wait, and `attach` and `detach` waited only for a client that was connected.

## Fix

All five wait up to 3 s for the release. For `remove` and `roll-back` the command line does so before it takes its position, since a later release voids them.

## Cost

Their refusal of a disk that is in use comes 3 s later. If the client closes in that time, the command is carried out. A program that removes or rolls back through the API must itself wait until `in_use` is false.

## Test

*cluster* `a_command_waits_for_the_gateway_to_notice_that_an_awaited_guest_has_ended`.

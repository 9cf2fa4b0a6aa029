# Commands were refused as "in use" just after a VM had ended

## How it showed

A script ended QEMU, waited for its exit, and ran `disk remove`, `roll-back` or `migrate --finish`. Over vhost-user-blk, 19 of 24 were refused. Over NBD it took a restart of the gateway. Found by a trial of the fix below.

## Cause

A hypervisor is now [awaited until its process ends](one-close-releases-an-awaited-disk.md), which the gateway notices up to 200 ms later. These commands did not wait, and `attach` and `detach` waited only for a client that was connected.

## Fix

`attach`, `detach` and `migrate --finish` wait up to 3 s for the release. They name their position before the wait, so a newer client voids them.

`remove` and `roll-back` do not wait, since any release voids them. We tried a wait before they take their position, and undid it.
They then destroyed what had come during the wait, in 13 of a trial's 15 cases: a VM's writes, and a new disk of the same name.

## Cost

Their refusal of a disk that is in use comes 3 s later. If the client closes in that time, the command is carried out. A script must wait until `in_use` is false before it removes a disk or rolls it back.

## Test

*cluster* `a_command_waits_for_the_gateway_to_notice_that_an_awaited_guest_has_ended`.
For `remove`, `a_disk_can_be_removed_as_soon_as_its_awaited_guest_has_ended` is expected to fail, which it does unless the gateway happens to look in time. No test guards the undoing of the wait.

## Attack

A second trial found the loss above. Without it, none of the 15 cases hit anything. The waits that stay were right in 24 of 24 cases with a namesake, a newer client or a newer decision. So were 21 of 21 dirty bitmaps of clients that had reconnected.

## Since then

The gateway now waits on the process itself, so a command must arrive within the one commit that frees the disk. On a busy machine, QEMU on vhost-user-blk was ended 60 times, half of them by `SIGKILL`, and `disk remove` followed at once. None was refused.
The story still stages the race, so the known issue stays.

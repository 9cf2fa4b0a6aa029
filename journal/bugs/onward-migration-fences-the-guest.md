# Naming the next destination took the disk from the only running guest

## How it showed

A VM had moved, and had only read one of its disks since. The old host still had its claim: it had died, or the old QEMU had not been ended.
`paddock disk migrate --to` a third host succeeded, and the guest then got `EIO`. Found by a trial of clients, on real processes.

## Cause

A new migration replaced the last one as `--cancel` does, unless the source had no claim left. That ended the destination's claim, and barred its clients.

## Fix

The command is refused while the source has a claim and the destination's protects the disk. Its error names `--finish` and `--cancel`.

Rejected: finishing the last migration if the source's hold has expired. The guest may still run at a source that is only cut off, and a command that announces something should take the disk from nobody.

## Cost

One more command in that case, also to try a failed migration again with another host while the first destination's QEMU runs. There is a new refusal, whose code is `in_use`.

## Test

*membership* `naming_the_next_destination_takes_the_disk_from_no_guest_that_may_have_moved`. The simulator's check of ownership no longer lets this command end a claim that protects its disk.

## Attack

On real processes, the command is refused and the guest goes on writing, whether the old host is dead or its QEMU still runs.
Six random histories with several hundred migration commands met the refusal five times, and no VM was served after another had written its disk. By reading, no other path of the command ends a claim that protects the disk.

# A migrating VM could not move its disks onto Paddock

## How it showed

Outside testing followed Proxmox's calls for a live migration from local disks. The gateway refused the destination's QEMU. Release 0.3.0 had let it in.

## Cause

The plugin admitted no loaded guest during a migration, since such a guest should be its disk's standby. A volume that was just allocated has no writer whose standby it could be.

## Fix

The plugin also admits the guest if no client has ever opened the disk. No guest can remember other contents of such a disk.

## Cost

One more command at such an activation.

## Test

A case in `vms.t`, which also checks that a used disk still refuses the guest.

# A read-only device showed as writable once its disk had grown

## How it showed

Outside testing grew a disk under an NVMe host with a read-only token. The namespace lost its write protection, although writes still failed. After another host had used the disk, all reads failed for good.

## Cause

Growth was announced with the disk's description, which knows nothing of a client's token. NVMe and vhost-user-blk both stored all of it.

## Fix

The worker remembers whether each client was admitted as read-only, and announces that with the new size.

## Cost

None.

## Test

`a_read_only_namespace_stays_write_protected_when_its_disk_grows`

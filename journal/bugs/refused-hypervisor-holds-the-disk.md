# A refused vhost-user client held the disk for as long as its process lived

## How it showed

A disk that was in use was plugged into a second VM of its host, refused, and unplugged. After the first VM had ended, the disk stayed held until the second did. Found by a trial of clients, with a real QEMU.

## Cause

The gateway hangs up on a vhost-user client that is not the disk's writer. That counted as a lost connection, so the client was awaited.

## Fix

It counts as a close. So does an open by the library whose caller has gone. If the gateway fails to set a connection up, as for want of descriptors, the client is still awaited: it may be the disk's guest.

## Cost

None.

## Test

*cluster* `a_hypervisor_that_is_refused_and_lives_on_does_not_keep_the_disk`.

## Attack

On real processes, a trial plugged the disk into a second QEMU again, and it was free once the first VM had ended.
Only by reading, the trial looked for a way in which the disk's own guest could be refused as not its writer, and so lose its hold, and found none.

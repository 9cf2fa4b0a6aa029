# A look through a VM's proxy released its disk

## How it showed

Found by a tester of the clients, on real processes. An idle QEMU without a name was behind a proxy, and its gateway was restarted. `qemu-img info` through the same proxy then freed the disk. Another host wrote it, and the VM came back, read that data and wrote, with no error.

## Cause

Any client that was admitted through the proxy counted as the VM's comeback, and so its close counted as the VM's.

## Fix

Behind a proxy, as at an address, only a write counts as the comeback.

## Cost

An unnamed client that comes back through its proxy, writes nothing and closes leaves its disk held. That lasts until the next writer through that proxy closes, the proxy ends and the hold runs out, or `take-over`.
A second program that *writes* there [still passes for the VM](clients-at-one-address-cannot-be-told-apart.md).

## Test

*cluster* `an_inspection_through_the_guest_s_own_proxy_does_not_release_a_disk_that_is_held`

# A look through a VM's proxy released its disk

## How it showed

Found by a trial of the clients, on real processes. An idle QEMU without a name was behind a proxy, and its gateway was restarted. `qemu-img info` through the same proxy then freed the disk. Another host wrote it, and the VM came back, read that data and wrote, with no error.

## Cause

Any client that was admitted through the proxy counted as the VM's comeback, and so its close counted as the VM's.

## Fix

Behind a proxy, as at an address, only a write counts as the comeback. That also goes for a process whose open files the gateway cannot see, which the first fix missed.

## Cost

An unnamed client that comes back through its proxy, writes nothing and closes leaves its disk held. That lasts until the next writer through that proxy closes, the proxy ends and the hold runs out, or `take-over`.
Any program that the gateway cannot see into, and that is no hypervisor, is treated so too, until it ends.
A second program that *writes* there [still passes for the VM](clients-at-one-address-cannot-be-told-apart.md).

## Test

*cluster* `an_inspection_through_the_guest_s_own_proxy_does_not_release_a_disk_that_is_held`, *sim* `a_look_through_a_proxy_that_the_gateway_cannot_see_into_releases_no_disk`

## Attack

On real processes, the disk stayed held behind a forking proxy, behind a restarted one, and through two restarts of the gateway with a look after each. But a look still released it when the gateway could not see the proxy's open files, as the packaged one cannot for another user's. Another host then wrote the disk, and the VM went on with no error.
That is now fixed.

On real processes, with a gateway that cannot see into the proxy, the disk stayed held after a look, also through two restarts of the gateway. It was still released when that proxy itself was restarted, as with the earlier program, which is the known issue of proxies that the gateway cannot recognise.

# A replaced vhost-user VM wrote again if QEMU had shut its socket

## How it showed

A gateway hung, and the operator gave QEMU a `yank` and took the disk over. When the gateway had resumed and was readmitted without `--force`, the old VM read its successor's data, and wrote.
Found by a trial of clients, with a real QEMU.

## Cause

The end of a vhost-user socket counted as the client's close, which lifts its bar or releases its disk. But QEMU reconnects after a `yank`.

## Fix

The protocol has no message for a close, so that end counts as a broken connection. The process is awaited, or barred, until it ends.
The requests that a killed VM has left still do not keep the next VM of its host from writing.

## Cost

A disk that is unplugged from a running VM stays held until the VM ends, or until `take-over`. When a VM ends, its disk is free up to 200 ms later than before.
If the gateway cannot see the process, as from a container, the end of each vhost-user VM starts a hold, as for a client that is killed on TCP.
Nor does its bar ever lift there, so a VM that has migrated away can come back only after `readmit --force`. Counting the socket's end as a close there would let a replaced VM write again.

## Test

*cluster* `a_replaced_hypervisor_that_has_shut_its_socket_stays_out_when_its_host_is_readmitted` and `a_hypervisor_that_shuts_its_socket_and_lives_on_keeps_its_disk`.
`a_vm_migrates_back_to_a_gateway_that_cannot_see_its_process_only_once_it_is_readmitted` shows the cost.

## Attack

It was attacked together with [the fix for awaited hypervisors](one-close-releases-an-awaited-disk.md#attack), with no wrong answer. The trial found the refused migration back, and [refused commands](commands-refused-after-a-vm-has-ended.md).

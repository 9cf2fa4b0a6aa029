# Clients over TCP, or behind a proxy, cannot be told apart

## How it showed

A replaced VM that came over TCP reconnects and writes once its gateway has been readmitted. A second program at a VM's address can write its disk.
A proxy that closes its connection releases the disk of the VM behind it.

## Cause

NBD carries no identity. An old VM's reconnection and a new VM's first connection are the same bytes from the same address, and a proxy's close is the same as its client's.

## What was tried

No gateway can tell them apart, so the commands avoid what they can: `disk attach` is refused while a bar lists an address, and only `gateway readmit` lifts it.
Keeping the address barred for good would keep every new VM of that machine from the disk. Refusing a second connection from an address would keep a VM
from reconnecting until its dead connection has timed out, and for ever behind a proxy. A name for each VM, in the export's name or its certificate, would be a new feature.

## Cost

None.

## Test

`a_replaced_guest_over_tcp_stays_out_when_its_host_is_readmitted`, `a_replaced_guest_behind_a_proxy_stays_out_when_its_host_is_readmitted`,
`a_second_program_at_a_guest_s_address_does_not_write_its_disk` and
`a_guest_keeps_its_disk_when_its_proxy_closes_the_connection` are expected to fail.

## Attack

Three more cures were thought through, and none was built.

- Keeping an address barred after `readmit` while its fenced connection is open gains nothing: the old VM reconnects only once that connection has ended.
- Keeping it barred until `--force` only renames the command that a control plane must send before every start on that machine.
- Voiding a readmission while the old client is still retrying misses an idle VM, and a new guest's first connection can reach the gateway before the readmission does.

A proxy that starts a process for each connection is worse off than the known issue said: to the gateway its old VM is a new client, which `disk attach` lets in too. That follows from the code, and was not staged.

# A replaced VM wrote again over TCP or through a proxy, and a proxy's close released its disk

## How it showed

A replaced VM that came over TCP or through a proxy reconnected and wrote once its gateway had been readmitted. So did one whose hypervisor was not known by name.
A proxy or tunnel that closed its connection released the disk of the VM behind it, and barred nobody.
The record does not say who found it.

## Cause

An old VM's reconnection and a new VM's first connection are the same bytes from the same address or proxy. `readmit` resolved that doubt in favour of the new VM, which had no other way in.
And the end of a socket was taken for the client's word that it was done.

## Fix

- A client may name itself, as `DISK/NAME`, and the name is its identity. So a new VM has a way in that the old one lacks.
- `readmit` then need not lift the bar on an address or a name, and no longer does without `--force`. `disk attach` keeps those bars too, so its refusal for addresses is gone.
- On the Unix socket, `readmit` is believed only for a process that the gateway can look into, and that holds no accepted connection. A relay holds one, and so do most hypervisors, for their monitor.
- A writer over TCP, behind a relay or with a name has closed only if it has sent `NBD_CMD_DISC`. Any other end of its connection counts as a break. The project's own NBD client now sends that.

Rejected: voiding a readmission while the old client is still retrying, which misses an idle VM; and a TLS certificate as identity, since it usually belongs to a host and not to a VM.
[What remains](clients-at-one-address-cannot-be-told-apart.md) concerns only clients without names.

## Cost

The state's format has a new kind of client. An unnamed VM at a barred address or behind a barred proxy needs `readmit --force`. A writer over TCP that is killed, or that closes without `NBD_CMD_DISC`, leaves its disk held for
two minutes. Behind a proxy it is held until the proxy's next writer closes it, the proxy ends, or `take-over`. The packaged gateway cannot look into other users' processes, and treats all but hypervisors and fio as proxies.
The handshake thread reads the open files of any other program that connects, and the kernel's socket tables. Speed was not measured.

## Test

*sim* `a_replaced_guest_over_tcp_stays_out_when_its_host_is_readmitted`, with a mutant; `a_replaced_guest_behind_a_proxy_stays_out_when_its_host_is_readmitted`, `a_guest_keeps_its_disk_when_its_proxy_closes_the_connection`,
`a_tcp_connection_that_ends_without_a_word_from_its_client_holds_its_disk` and `clients_at_one_address_are_told_apart_by_the_names_that_they_give_themselves`.
The simulator's operator now readmits hosts whose old guests run at a shared address.

## Attack

A proxy that was restarted [still let an unnamed VM back in](restarted-proxy-lets-a-replaced-guest-in.md). The rest was read, for ordinary programs that are taken for proxies:

- QEMU and its tools are known by their program's name before any socket is looked at. Another user's program releases its disk within 200 ms of its end, with or without `NBD_CMD_DISC`. One that is seen to hold an accepted connection now needs that command.
- One that closes without that command and lives on keeps its disk. The README now says so.
- Neither the checker nor the audit accepts connections. In the cluster tests only the three helpers do that assert a process of their own.

## A token for every writer over TCP

A name is forgotten when its client closes, and a token ends when anybody else has the disk. So a restored guest over TCP would be safer if it had to show a token.
The commit "Try demanding a token from each writer over TCP" did that, and was withdrawn. `a_disk_is_served_over_tcp_on_a_loopback_address` failed at its first step: `nbdcopy` could no longer write without an admin's command, and neither could fio, whose jobs a token does not even admit together.
Sparing those is not possible, since such a program and a QEMU that loads a guest can send the same bytes. Remembering closed names would not help either, as the manual advises a new name at each start.

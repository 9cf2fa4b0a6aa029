**Superseded by [keys](../keys.md), but for [two clients with one token](two-machines-wrote-with-one-token.md).** What this file leaves open is no longer so.

# Clients that give no name cannot be told apart at one address, or behind one proxy

## How it showed

A second program at a VM's address can write its disk. A replaced VM behind a tunnel that accepts no connection writes again after `gateway readmit`.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

NBD carries no identity.

## What was tried

[Names, lasting bars and the detection of relays](replaced-guest-writes-over-tcp-or-a-proxy.md) cure it for every client that names itself, and most of it for the rest.
A proxy that the gateway recognises [may now be restarted](restarted-proxy-lets-a-replaced-guest-in.md) too.

## Why there is no fix

Each case that is left has two runs in which the gateway gets the same bytes at the same times, and in which its kernel shows it the same. No other process has any contact with a client. The runs need opposite answers:

| The gateway sees | In one run it must admit the client | In the other it must not |
| --- | --- | --- |
| A second connection from an address or proxy opens and writes. The first is silent, or has ended without `NBD_CMD_DISC`. | The VM has reconnected. If the first is still open, a tunnel has swallowed its close. | Another program has opened the disk, while the VM is idle. |
| A process that holds no accepted connection comes back after `readmit`. | A storage agent has ended its old guest while the gateway was down, and opens the disk for the next. | A tunnel that dials both ways, as `ssh -R` does, carries the old VM's reconnection. |
| A process ends that holds no accepted connection, or that the gateway may not look into. Later another opens the disk. | One VM or copy was killed, and the next starts. | A proxy was restarted, or starts a process for each connection, and carries one VM's reconnection. |
| A reader hangs up without `NBD_CMD_DISC`. Its snapshot is replaced, and a reader comes from the same address or proxy. | One backup has ended, and the next starts. | A proxy was restarted, and carries one reader's reconnection. |
| A client has lost its disk at one gateway. Later one comes to another gateway, from the same address or through a proxy. | It is the successor, which is started behind the same proxy or on loopback. That is what a take-over is for. | The proxy has failed over, and carries the old VM's reconnection. |

Refusing in both runs keeps the data safe, and breaks another promise each time: that a guest which reconnects goes on, that `readmit` lets a host's programs back in, and that a disk is free once its client has ended.
In the first row that is an I/O error for a running VM after any restart of its gateway. In the others `--force` would be part of every start, and the old VM would then come in by that. Refusing all writers that give no name would shut out every existing client over TCP.

More evidence does not separate the runs:

- **Probing the first connection.** A tunnel answers in its client's place, and after a restart of the gateway there is no first connection.
- **A TLS certificate.** It usually belongs to a host, so both programs show the same.
- **The process behind a TCP connection on loopback.** That exists only on the gateway's own host, where the Unix socket gives it already. The packaged gateway may not look it up.
- **A program's name.** Any program can relay. A list of known proxies would be a guess, which `DISK/NAME` makes needless.

A connection whose listener is closed, and had a port that the kernel also dials from, is listed just like one that was dialed, and so counts as not accepted.
Linux prefers even ports for dialing and odd ones for a listener on port 0, but a listener may name an even one. Counting every TCP socket [bars the host of any program that is killed](proxies-that-were-not-recognised.md#fix).

The second row arises only where the gateway may look into the process, so not for another user's under the packaged gateway.

## Cost

None.

## Test

One for each row is expected to fail: *sim* `a_second_program_at_a_guest_s_address_does_not_write_its_disk`, *cluster* `a_replaced_guest_behind_a_tunnel_that_accepts_no_connection_stays_out_when_its_host_is_readmitted`, and
*sim* `a_replaced_guest_stays_out_although_a_proxy_that_its_gateway_cannot_recognise_was_restarted`, and *cluster* `a_reader_without_a_name_gets_no_later_snapshot_after_its_proxy_has_hung_up`,
and *sim* `a_replaced_guest_without_a_name_stays_out_although_its_proxy_leads_it_to_another_gateway`. So is *frontend-nbd* `a_relay_is_recognised_although_its_closed_listener_had_a_port_that_the_kernel_dials_from`.

## Attack

The third row once covered every proxy, and was staged with `systemd-socket-proxyd`. But there the gateway can see the accepted connection, so the runs differ, and that part has been fixed.

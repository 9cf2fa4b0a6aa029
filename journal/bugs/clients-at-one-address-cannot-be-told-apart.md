# Clients that give no name cannot be told apart at one address, or behind one proxy

## How it showed

A second program at a VM's address can write its disk. A replaced VM behind a tunnel that accepts no connection writes again after `gateway readmit`.

## Cause

NBD carries no identity.

## What was tried

[Names, lasting bars and the detection of relays](replaced-guest-writes-over-tcp-or-a-proxy.md) cure it for every client that names itself, and most of it for the rest. Each case that is left has two runs that the gateway cannot tell apart,
and that need opposite answers:

| The gateway sees | In one run | In the other |
| --- | --- | --- |
| A second connection from an address opens and writes, while the first is open and silent. | The VM has reconnected, and its close was lost or a tunnel swallowed it. It must be served. | Another program has opened the disk beside an idle VM. It must not write. |
| A process that holds no accepted connection comes back after `readmit`. | A test driver or a storage agent has ended its old guest while the gateway was down, and opens the disk for the next. | A tunnel that dials both ways, as `ssh -R` does, carries the old VM's reconnection. |
| A process closes, ends, and another opens the disk. | One VM has ended, and the next starts. | A proxy that is restarted, or starts a process for each connection, carries one VM's reconnection. |

Giving every run the safe answer would keep a VM from reconnecting through a tunnel, and make `--force` part of every start, so that it would mean nothing. Refusing writers that give no name would shut out every existing client over TCP.
The second row arises only where the gateway may look into the process, so not for another user's under the packaged gateway.

## Cost

None.

## Test

*sim* `a_second_program_at_a_guest_s_address_does_not_write_its_disk`, and `a_replaced_guest_behind_a_tunnel_that_accepts_no_connection_stays_out_when_its_host_is_readmitted`, are expected to fail. So is
`a_replaced_guest_stays_out_although_its_proxy_was_restarted`.

## Attack

The third row was staged with `systemd-socket-proxyd`. An ordinary restart of the proxy is enough, which the README had not said.
Barring the host whenever a process ends that may have been a relay would cure it. But under the packaged gateway that is every program of another user, so each interrupted copy would need a `readmit`.

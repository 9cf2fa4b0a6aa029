**Superseded by [one writer](../one-writer.md).** What this file leaves open is no longer so.

# Ordinary proxies were not recognised, so that their restart let a VM's disk change under it

## How it showed

A QEMU without a name ran behind `socat` without `fork`, or behind `systemd-socket-proxyd` with `PrivateNetwork=yes`. The proxy was killed, and another host wrote the disk at once.
The VM then reconnected, read that host's data with no error, and wrote. Found by an attack on [another fix](restarted-proxy-lets-a-replaced-guest-in.md).

## Cause

A TCP socket counted as accepted only while its listener existed, and was not looked for if the process had a network namespace of its own.
An accepted Unix socket was missed too if its client was in another namespace than the proxy, since Linux lists it there.

## Fix

Each of these now marks a proxy too:

- A connected TCP socket whose port is not one that the kernel dials from.
- An accepted socket in the gateway's namespace, wherever the process is.
- A Unix socket that is in neither's namespace, and any TCP socket in a namespace of the process's own.

A closed listener that had a port from `ip_local_port_range` leaves a socket that is listed like a dialed one. That is part of [the known issue](clients-at-one-address-cannot-be-told-apart.md#why-there-is-no-fix).
Rejected: counting every TCP socket, since any program that also talks to a server would have its host barred after it is killed.

## Cost

A program that is no hypervisor, and has a TCP socket in a container or dials from a fixed port, counts as a proxy. If it ends without `NBD_CMD_DISC`, its disk is held for two minutes, and its host is barred if another then takes it.

## Test

*frontend-nbd* `a_relay_is_recognised_although_it_has_closed_its_listener`, `a_relay_is_recognised_in_a_network_namespace_of_its_own`, `a_relay_is_recognised_although_its_client_is_in_another_network_namespace`.

## Attack

On real processes, both proxies are now recognised, and so are `socat` over IPv6 and in a network, user or process namespace of its own.
Two other kinds were not, and showed the old bug in three runs of three: one that has its client on its standard streams, as under `inetd`, and one that dials the gateway before it accepts its client.

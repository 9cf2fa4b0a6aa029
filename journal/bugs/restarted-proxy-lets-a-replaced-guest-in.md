# A proxy that was restarted released its VM's disk, and let that VM back in once it had been replaced

## How it showed

With `systemd-socket-proxyd`. The proxy was killed under a VM that gave no name, and another host wrote the disk and closed it. The VM then reconnected through a new proxy, and was let in.
Found by an attack on [another fix](replaced-guest-writes-over-tcp-or-a-proxy.md).

## Cause

Such a client was known only by its proxy's process, so the end of that counted as its close. This had been taken for a case that no gateway can tell from a VM that is killed. But the gateway has often seen that the process is a proxy.

## Fix

A connection that may write, from a process that holds a connection which it has accepted, counts for two clients: that process, and `ClientIdentity::Proxied`, which stands for whoever is behind it.
Both are in the claim, so a gateway that restarts knows of both. The second never ends, and follows the rules for an address:

- It has closed only by `NBD_CMD_DISC`. Otherwise it is awaited until the same proxy reconnects, or another one writes.
- Once the proxy's process has ended, a hold runs. Meanwhile the next proxy becomes the writer at once, and any other program gets the disk read-only.
- If the disk is taken it is barred, which keeps out every unnamed client behind a recognised proxy on that host, until `readmit --force`.

Rejected: giving all proxies one identity, since two VMs behind two proxies could then write one disk; and a flag in the list of clients, which would change its encoding.

This needs a gateway that can look into the proxy's process. For the rest [there is no fix](clients-at-one-address-cannot-be-told-apart.md#why-there-is-no-fix).

## Cost

A new kind of client in the state. A VM that is killed together with its proxy leaves its disk held for two minutes, as over TCP. If the disk is then taken, the next unnamed VM behind a proxy there needs `readmit --force`.
The same goes for any program that serves a socket of its own, is not named in `[nbd] hypervisors`, and ends without `NBD_CMD_DISC`.

## Test

*cluster* `a_replaced_guest_stays_out_although_its_proxy_was_restarted`, also with the gateway down at the time; `a_guest_keeps_its_disk_while_its_proxy_is_restarted`;
`a_guest_whose_proxy_has_ended_is_replaced_by_a_program_on_its_host_once_the_hold_is_over`. The simulator has no such proxy.

## Attack

On real processes, a trial ran 169 random histories of a guest behind a recognised proxy, with restarts of the proxy and the gateway, expired holds, take-overs, rollbacks and readmissions. The guest never found its disk changed, and never wrote after another client.
But two proxies that hold an accepted TCP connection were not recognised, and showed the old bug in three runs of three: `socat` without `fork`, which closes its listener, and `systemd-socket-proxyd` in a network namespace of its own. [Both are recognised now](proxies-that-were-not-recognised.md).

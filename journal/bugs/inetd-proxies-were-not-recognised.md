# A proxy under inetd, or one that dials first, was not recognised

## How it showed

A QEMU without a name ran behind `socat STDIO` in inetd's style, or behind a `socat` that dialed the gateway before it listened. The proxy was killed, and another host wrote the disk at once.
The VM then read that host's data with no error, and wrote. Found by an attack on [an earlier fix](proxies-that-were-not-recognised.md).

## Cause

The gateway skipped a process's standard streams. And it looked at the process as it connected, when a proxy need not have a client yet.

## Fix

Standard input counts like any other descriptor. The gateway looks when the client names its disk.

## Cost

A program whose standard input is an accepted socket counts as a proxy, at [the same cost](proxies-that-were-not-recognised.md#cost) as the others.

## Test

*frontend-nbd* `a_relay_is_recognised_although_its_connection_is_its_standard_input`, and `a_guest_keeps_its_disk_when_a_proxy_that_dialed_before_it_accepted_closes_the_connection`.

## Attack

On real processes at 75304a6d, a trial killed `socat` under inetd and `socat` that had dialed first, on TCP and on Unix sockets, and each disk was held.
With an accepted socket as their input, `nbdcopy`, `nbdinfo`, `qemu-img` and `fio` still released their disks.
A `socat` under inetd that got its input through a pipe was not recognised, since the connection was only its output, and the trial reported that.

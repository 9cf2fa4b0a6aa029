# A migration's source behind a proxy lost its bar when the disk was to migrate back

## How it showed

A VM behind a proxy, with no name, had migrated away, and its old QEMU was still connected. The disk was named for a migration back, and a client opened it through a second proxy.
The old QEMU was then let in through a restarted proxy, and could write once the other had closed. Suspected by a trial that read the code, and staged on real processes.

## Cause

A process that opens a disk beside its own fenced connection counts as the migration's target, which lifts its bar. The same rule lifted the bar on [whoever is behind a proxy](restarted-proxy-lets-a-replaced-guest-in.md), although that stands for the clients of all proxies.

## Fix

The exception holds only for a process. Whoever is behind a proxy stays barred until it has closed, as an address does.

## Cost

An unnamed VM behind a proxy can migrate back only once its old QEMU there has closed.

## Test

*cluster* `a_migration_s_source_behind_a_proxy_stays_out_although_the_guest_tries_to_come_back_behind_another`. `a_guest_behind_a_proxy_can_migrate_back_once_its_source_has_closed` is its control.

## Attack

On real processes, a trial tried a migration back behind a forking `socat` and behind `systemd-socket-proxyd`, with and without a crash of the source's gateway, and then restarted the proxy.
The old QEMU stayed out each time. Where it had closed first, the guest came back and wrote.

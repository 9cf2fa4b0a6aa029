# A taken port kept a whole process down, and a deleted socket went unnoticed

## How it showed

- With its port for metrics taken, a gateway exited at each of 10 starts, and its guest made no write in 20 s. A node did the same. So did a taken `listen` port, a missing file for NBD's TLS, a `vhost_folder` that could not be made, and a missing `authority.pem`.
- A clean-up job deleted a gateway's socket. No new VM could start there, and after 30 s neither status nor the log had said anything.
- The gateway replaced another program's live socket, and its empty lock file, because they lay in `vhost_folder`.

## Cause

Each listener was bound once, and each failure was passed up to `main`. The scan of the folder claimed every socket and every empty file.

## Fix

Each of those is a *service*. The process goes on without one, tries it again every second, and reports it in its log, its metrics and its heartbeats, from which status makes `SERVICES_DOWN`.
NBD's socket and port each got a server of their own. `paddock prepare` no longer fails for a missing authority either.

| Question | Choice | Why |
| --- | --- | --- |
| A file for TLS is missing. | The port stays closed. | Anything else would be less secure than what was configured. |
| The configuration would expose disks. | The process exits, as before. | No retry cures that, and whoever has just edited the file sees it. |
| A gateway can listen nowhere. | It exits, as before. | It serves nobody, systemd retries, and somebody who starts it by hand gets the error. |
| A deleted socket: inotify, or a look each second? | A look. | A watch misses a parent that is renamed or mounted over. |
| A socket in `vhost_folder` is deleted. | It comes back if a hypervisor is connected through it. | Deleting it is how an operator withdraws it, but a running VM needs it to reconnect. |
| Is a socket live? | Connect a *datagram* socket to it. | The error differs for a dead one, and its owner sees no client come and go. |

## What remains

A dead socket, or an empty file that is not locked, still counts as a request for a disk's socket: a gateway sees only part of the catalogue, and cannot tell a disk's name.
systemd owns the keeper's socket in the package, so only `systemctl restart paddock-keeper.socket` brings that one back. Status shows `SERVICES_DOWN` only from format 4 on.

## Test

`hosts::services`, and the tests of `runtime/socket-file`.

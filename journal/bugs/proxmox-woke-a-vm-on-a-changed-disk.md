# Proxmox woke a VM on a disk that had changed

## How it showed

The plugin ran `disk admit` at every start. A hibernated VM's disk was free meanwhile, so any client could change it, and the guest woke with caches that no longer fitted.

## Options

| Option | Outcome |
| --- | --- |
| Run every VM with tokens. | Not built. Proxmox may ask for a path before it activates the volume, and a token outlasts a dead host, so no hold would free its disks. A roll-back with memory, and a disk that is plugged into a migrated VM, would still need `disk admit`. |
| **Issue a token when the VM has hibernated, and wake the VM only if that token is still there.** | Chosen. Nobody can change the disk without using or ending the token. |

Proxmox also deactivates volumes after a start that was refused. A token from that would let the second attempt through. So the plugin issues one only for a volume that it has activated on this host, which it notes in `/run`.

## What remains

The disk is free between QEMU's end and the deactivation. The plugin knows a hibernation by `lock: suspended` in the VM's configuration, and that has been tested only against a stand-in for Proxmox.

**That stand-in was wrong about the deactivation.** A later reading of `qemu-server` showed that `vm_suspend` ends QEMU with `quit` and deactivates no disk. `qm cleanup` does so only after a crash or a guest's own shutdown.
So the plugin is never asked to issue its token, except after a wake that has failed. On the same host the note in `/run` then lets the VM wake unchecked, and elsewhere or after a reboot the VM is refused. We have not run this in a whole Proxmox.

Not built: a `post-stop` hook, which each VM's configuration would have to name; and noting the disk's generation when the volume for the saved state is made, which works only if that volume is Paddock's too.

## Test

`a hibernated VM's disk admits nobody, and the VM does not wake once that has been taken from it`, in `vms.t`.

# Proxmox woke a VM on a disk that had changed

## How it showed

The plugin ran `disk admit` at every start. A hibernated VM's disk was free meanwhile, so any client could change it, and the guest woke with caches that no longer fitted.

## A first cure that failed

The plugin issued a token when Proxmox deactivated a hibernated VM's volume, and woke the VM only if that token was still there. Its test passed, because our stand-in for Proxmox made that call.
Proxmox does not. In `qemu-server` 9.2.26, `vm_suspend` calls the storage only for the volume of the saved memory, and ends QEMU with `quit`. So the disk stayed unprotected, and the VM was now also refused after a reboot or on another host.

## Options

| Option | Outcome |
| --- | --- |
| A `post-stop` hook. | Not built. Each VM's configuration would have to name it. |
| Issue tokens when the volume for the saved memory is made. | Not built. That volume may be on another storage, and a running QEMU cannot change its key. |
| Issue a token only at an activation that has hints, or in `qemu_blockdev_options`. | Not built. Only a start has hints, so a hot-plugged or moved disk would go without. `qm showcmd` asks for those options too, and machines before 10.0 never do. |
| **Issue a token at every activation, and end it at the deactivation unless the VM is hibernated.** | Chosen. The call that Proxmox omits is then the one that would have freed the disk. The gateway's rule for saved guests does the rest, and the plugin's notes in `/run` are gone. |

We had rejected tokens before, for three reasons. The source answers each:

- **Proxmox may ask for a path before it activates the volume.** We found that only for cloud-init images, which are mapped, and for saved memory, which keeps its plain name.
- **A token outlasts a dead host.** Proxmox moves a guest's configuration only once its host is fenced. So the plugin ends a token that is not connected if no guest of its host names the disk. A restart elsewhere no longer waits for the hold.
- **A roll-back with memory, and a hot-plug into a migrated VM, need `disk admit`.** They still get it. A hibernated VM does not.

Each host has its own token, and a migration's destination gets a standby. With one token that moves, the source's deactivation could have ended the token of the guest that had just left.

A VM that wakes on another host also gets a standby, so that its disk is never free. It is admitted only if a hypervisor was the last to use the old token, which `attachment list` now says.
`disk migrate --to` would have been shorter, but it lets in any guest. A VM that had been refused on its own host could then have woken on the next.

Proxmox does not say for which guest it activates a volume. So a hibernated VM's volume is refused while a second guest names it. A VM counts as hibernated by `vmstate` in its configuration, since `qm unlock` removes the lock and a start still loads the memory.

## Cost

An activation or deactivation reads every guest's configuration, and a path costs one request to the cluster. A volume that Proxmox leaves activated keeps its token.

## Waking twice

A guest that had woken and written could be woken again from the same memory, if its host died or its start failed before Proxmox had deleted that.
The gateway now [refuses every second restore](any-used-token-let-a-saved-guest-in.md#every-state-must-fit), so the plugin vouches for each waking itself. It does so only if the token's latest client was a hypervisor that quit or never wrote, which covers the dead host.
After a failed start the guest does quit. So the activation notes the token's client in `/run`, and a deactivation that still finds the saved memory ends the token if a later client has written.

A new token for each waking would need no note. But on one host there is no standby for an idle token, so the disk would be free for a moment.
The subtest `a VM that has woken and written does not wake again from the same memory` has both cases.

## What remains

We have not run any of this in a whole Proxmox.

## Tests

Four subtests of `vms.t`, from `a hibernated VM's disk admits nobody else, and the VM wakes here or on another host` on. The stand-in now starts and hibernates a VM with the calls of `vm_start_nolock` and `vm_suspend`.

**Superseded in part by [tokens for its VMs](bugs/proxmox-woke-a-vm-on-a-changed-disk.md).** VMs no longer open plain names.

# The Proxmox plugin

## The problem

Proxmox needs a Perl plugin for each kind of storage. Debian does not have its libraries to test against, so the design rests on reading their source, at `pve-storage` 9.1.26.

## Decisions

- **It runs the `paddock` command.** That already finds a node with a quorum, and repeats requests safely. A Perl client of the API would have to do both again.
- **VMs open plain names.** Proxmox asks for a volume's path without activating it, and passes that to `qemu-img` too. A token in the path would need a request to the cluster each time, and somebody to remove it.
- **Activating a disk that another host has opens a standby's place.** The plugin is not told whether this is a migration, a restart after a death, or a copy. A standby suits all three, since only a write takes the disk. That was wrong for [a second start](bugs/proxmox-starts-a-second-guest.md).
- **A template is read through a snapshot,** because a disk admits one client and Proxmox makes several full clones at once.
- **A mapped disk's path is its device.** Proxmox backs a TPM's state up through QEMU while swtpm has it, and rewrites a cloud-init image while QEMU has it. Two programs can share a disk only as a device.
- **A running VM's growth** needs QEMU to reconnect before Proxmox's `block_resize`. The plugin makes QEMU read until it accepts the size.
- **The storage is always shared.** With `shared` forgotten, a migration would copy the disks and delete the originals.

## Not chosen

Mapping every disk would need no `reconnect_on_growth`, and would let old machine versions sit out a gateway's restart. But each request would pass through the host's block layer and loopback TCP too. That cost was not measured, since it needs hardware virtualisation.

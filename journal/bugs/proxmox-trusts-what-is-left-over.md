# The Proxmox plugin trusted a dead device, and waited for a dead standby

An independent test of the drivers found both.

- Proxmox leaves a cloud-init drive mapped when it regenerates the image of a stopped VM. Once that VM had run elsewhere and returned, every start got `EIO`. The plugin had taken any device for a working one, but the kernel keeps a device whose token has ended.
  An activation now unmaps a device for which its host has no token.
- If a migration's destination died, its standby token stayed, and blocked growth, later migrations and a start elsewhere. Proxmox locks a VM while it migrates, so any other activation or growth shows that migration to be over.
  The plugin now cancels it, unless its standby is connected, or Proxmox names that host as the VM's source.

Each costs one more command in an activation. The tests are "a volume that was left mapped works again after its VM has run on another host" in `devices.t`, and "a migration whose destination has died keeps the disk neither from growing nor from another host" in `vms.t`.

# The Proxmox plugin let a second guest start on a disk in use

## How it showed

An independent test of the connectors started a VM whose volume a VM on another host was using. The second found its blocks changed with no error, and its first write cut the first VM off.

## Cause

The plugin took every activation beside another host's writer for a migration.

## Fix

At each start, qemu-server 9.2.26 sets `PVE_MIGRATED_FROM` before it activates the volumes: to the source's name, or else to nothing. We read that in its source, and ran no Proxmox.
If it is empty, the plugin refuses a disk that another host uses. It also refuses to map one outside a migration, as for a container. A cloud-init drive is exempt, since Proxmox leaves those mapped.

## Hot-plugs

A hot-plug does not set the variable, and at first still got a standby's place. Commit 7c4735d6 refused every activation that named no source, and was withdrawn, because an outside check migrates without setting the variable.
That was the wrong way round: the check did not call the plugin as Proxmox does. The rule is back. The variable is no part of the storage API, but if Proxmox ever drops it, migrations are refused, which loses nothing.

## Containers

A mapped volume has a token, which has no connection while its gateway restarts. The plugin took such a token for a dead host's, and let a second guest start. Three cures were weighed:

- **Refuse beside every token of another host.** Then no container, and no VM with a TPM, would restart by itself after a host's death.
- **Wait for the hold.** A host that reboots has its gateway back and its token still idle, so time does not tell the cases apart.
- **Ask Proxmox.** It moves a guest's configuration to another host's folder only once the guest has stopped or its host is fenced. So an idle token is left over exactly if no guest of its host names the volume. This was built. A host that Proxmox does not know keeps its token.

## Cost

An activation and a mapping take one more command. The folders of `/etc/pve/nodes` are imitated in the tests, since no Proxmox ran.

## Tests

`a_volume_that_a_vm_uses_is_not_hot_plugged_on_another_host` fails without the fix. So do "neither a VM nor a container starts on a disk that a VM uses on another host" and "a container keeps its volume while that is not connected", in `vms.t`.

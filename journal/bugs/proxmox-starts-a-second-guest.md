# The Proxmox plugin let a second guest start on a disk in use

## How it showed

An independent test of the connectors started a VM whose volume a VM on another host was using. The second found its blocks changed with no error, and its first write cut the first VM off.

## Cause

The plugin took every activation beside another host's writer for a migration.

## Fix

At each start, qemu-server 9.2.26 sets `PVE_MIGRATED_FROM` before it activates the volumes: to the source's name, or else to nothing. We read that in its source, and ran no Proxmox.
If it is empty, the plugin refuses a disk that another host uses. It also refuses to map one outside a migration, as for a container. A cloud-init drive is exempt, since Proxmox leaves those mapped.

## What remains

A hot-plug does not set the variable, and still gets a standby's place. Commit 7c4735d6 refused every activation that named no source, which cured that too.
But an outside check of the plugin migrates without setting the variable, and that migration was then refused. The variable is meant for network scripts, and is no part of the storage API. So the plugin now refuses only where it knows of a start.
The test that found the bug does not set the variable either. Unchanged, it still shows the bug.

Only the gateway can tell those two callers apart, by QEMU's `-incoming`. That would change who may be a standby everywhere, and was not tried.

## Cost

A start and a mapping take one more command.

## Tests

"neither a VM nor a container starts on a disk that a VM uses on another host", in `vms.t`, fails without the fix. `a_volume_that_a_vm_uses_is_not_hot_plugged_on_another_host` is expected to fail.

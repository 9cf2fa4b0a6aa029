# The Proxmox plugin failed at starts, restarts and shutdowns

Found by independent tests of the drivers, which called the plugin in the order of Proxmox's source.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a VM was restarted elsewhere, its old host could write each disk that it had only read. Such a disk could neither grow nor migrate. | Every start on another host began a migration, which only a write ends. | While the last host's gateway is away, a start waits for its hold to end, and then opens the disk as its only client. Growth and a start first finish a migration whose source is dead. |
| A VM with a cloud-init drive did not start. | Proxmox asks for the path before it activates the drive, and got an NBD address that the drive's token then shut out. | Such a drive always has its device's path. |
| A host's shutdown stopped the gateway before the guests. | The units were ordered only before libvirt's. | They are ordered before Proxmox's too. |
| A template's resizing succeeded, but its clones and exports kept the old size. | Those read its snapshot. | It is refused. |
| A running VM was refused a new disk, after one had been deleted and its gateway had once restarted. | The new disk got the old name, under which the VM's key was revoked. | A name is not used again while its disk is in the trash. After that, this can still happen. |
| Freeing a volume twice failed. | The plugin died at any refusal. | It ignores a disk that is gone. |

Taking the disk over at once was rejected. The plugin cannot tell a restart from a live migration whose source's gateway is restarting, and would cut that guest off.

## Cost

A VM restarts only after the hold, of two minutes by default. Its start fails if that is more than a minute away.

## What remains

A mapped volume has a token, which no hold ends, so it still moves with its first write. Proxmox writes a container's volume and a cloud-init image at each start.

## Tests

The last four subtests of `integrations/proxmox/tests/vms.t`, and the package's test of what is installed.

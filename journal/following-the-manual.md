# Following the manual of release 0.4.0 word for word

The manual had just been rewritten, and little of the new text had been run. So it was followed before reading the program's code, on fresh hosts under `systemd-nspawn` and on clusters of `dev up`.
The guests were emulated Linux VMs. Each kept writing random blocks of 256 KiB, and compared every block before it overwrote it. No guest saw an error or a wrong block. The machine was busy, so no stall was timed.

## What worked as written

- The quick start to a running VM on three hosts, from the package and from `cargo install --locked --git`. The VM booted from a kernel on the host, and not from an installer.
- The roll of packaged hosts from 0.3.0, with one guest on a node and one on a gateway, and then `drive encrypt --force` of each drive.
- A separate gateway beside a node, through a restart of the node and a reinstall of the package.
- The services for backups, to a folder and to S3, and for mirrors, under the package's units. A mirror was rehearsed, moved, forced back and rejoined.
- A change of the backups' key, a restore on a new cluster, and a restore with only `age`, `zstd` and `disk import`.
- A live migration between two gateways, without libvirt.
- The everyday commands of the guides to operating, drives, snapshots, pools, access and exports, and the runbooks for a failed drive, a blackout, lost data and drives that are set aside.

## What was wrong

| Found | Done |
| --- | --- |
| Going back to 0.3.0 stopped the roll at its first node. The new keeper holds a socket for three seconds, and the old program exits if its socket is taken. systemd's later attempts succeeded. The guide also forgot the gateways. | The guide has a command with a pause, which was run. The old program cannot be changed, and a shorter hold would lengthen every crash. |
| [A policy with a stray space in its label backed nothing up.](bugs/policy-with-an-impossible-label.md) Saving the configurations, tokens and keys in other encodings and layouts found no other silent misreading. | Fixed. |
| In the package, every link from a page to the changelog, the alerts or the source was dead. | The package rewrites them, and its test follows them. |
| A host that was installed anew refused to join with its old data folder, and advised emptying it. | A new `--data`, with the old folder as `--device`, keeps the store. The guide says so. |
| Nine nodes with two drives each, on a file system with 8.5 GiB free, said that 43.5 GiB could still be written. | A known issue. Dividing the space among the drives of `dev up` was rejected: with few disks, one drive would fill long before the file system. |
| Status counts a removed node as out, and a drive that is set aside as failed. | The guides say so. Neither counts towards the space. |
| For seven to ten seconds after a blackout, a node that stays off still counts as up, and status says that every disk is served while reads wait. | A known issue, and a line in the runbook. |

Not tried: a reboot of a whole host, real devices, Ceph's `rbd`, and libvirt.

## Three tasks from the manual alone

A second tester, who had read no code, found a noisy disk that a script had picked at random. It explained two stalls whose causes it did not know: a tight limit, and two paused nodes.
It also moved a running QEMU onto a Paddock disk, with equal contents, but needed its own knowledge of QEMU's monitor for that. The guide now has those steps.

In a further trial it paused the gateway for 8 s. The client waited 8,019 ms, and the disk's page said that no request had taken over 12.6 ms. We infer that the request lay unread in the socket. That is [a known issue](../docs/known-issues/misleading-answers/frozen-gateway-leaves-no-stall.md).

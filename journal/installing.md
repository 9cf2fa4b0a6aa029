**Superseded in part by [a gateway's succession](gateway-succession.md).** Installing the package now replaces a running gateway.

# Installing: six commands, and what a real systemd showed

*4 January 2027.*

## Seven commands

Install, `init`, `token create`, `join`, start the service, create a disk, run QEMU: one too many. A path
unit that starts the node when its configuration appears would also start it again after every
`systemctl stop`. So `init` and `join` start the service themselves, but only where the package's unit
would read the very file that they wrote. The name, the port and the capacity have defaults; the address
has none, because a wrong guess on a host with two networks would work until the first failure.

## Root sets up, and the service is not root

Credentials are refused unless only their owner can read them, and a device belongs to root. Putting the
service in the group `disk` would give it every disk on the host. Changing owners in `init` would not
survive a reboot for a device, nor cover a configuration edited by hand. So the unit runs one step as root
before each start, which hands over just the paths that the configuration names.

## Devices

The node itself never erases: it formats a device only if its head is all zeroes. `init`, `join` and
`replace-disk` look at the first and last MiB, since some RAID formats mark only the end, and erase only
with `--erase`, after the token has been accepted. We ask `blkid` only for the wording of the refusal. Had
we let it decide, whatever it does not recognise would count as blank.

`replace-disk` points the node at a new store and leaves the old one alone, so the wrong disk can be put
back.

## An upgrade restarts nothing

Debian's habit is to restart a service when its package is upgraded. Unattended upgrades would then restart
nodes in several zones at once. The new program waits for `maintenance roll`.

## Testing it as it is typed

Unpacking the package and checking its units would have passed from the start. Instead the test boots three
containers with a real systemd each, types the quick start into them, and boots QEMU from the disk. Then it
kills a node, replaces two disks, purges the package and installs it again. It took 39 s on a busy machine.

Its first run failed, on something that no other test could see. A node told systemd that it was ready once
it had heard of the cluster, which is before it has joined. So the third `join` said "has joined", and the
next line of the guide was refused for having two zones. A node now reports ready when its own arrival is
installed. It does so after five seconds regardless: after a cold start its arrival needs the other hosts,
and the operator may be starting them one by one.

The test's hosts share one kernel, so we also typed the guide once on three separate machines, with the
release package and only the addresses changed. They do not boot with systemd, so each ran it in a container
on the machine's own network. The VM booted, and restarting a node under a checked load of 300 operations a
second gave no error and a longest stall of 14 ms. In both trials the guest is a boot sector, not an installer.

The Grafana dashboard's queries are checked by `promtool` and against the metrics that a cluster exports,
but we have not seen it in Grafana.

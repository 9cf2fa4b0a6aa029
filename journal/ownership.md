**Superseded by [keys](keys.md), and then by [one writer](one-writer.md).** A disk now knows its client, and no longer only a host.

# Ownership: a disk belongs to a host, and the state lists its clients

*4 January 2027.* This replaces what [attaching.md](attaching.md) says about gateways that are reported gone, and about
admitting a further client.

## The problem

An outside check ran QEMU with `reconnect-delay`, as our own guides require, and got wrong answers with no error:

- A host was fenced by `take-over`, its gateway was restarted, and QEMU repeated a write over newer, acknowledged data.
- While a gateway restarted, `roll-back`, `remove` and another host's writer all succeeded, and the guest then read other data.
- `qemu-img info` on another host, during a hang of 7 s, left the guest with `EIO` for good.
- A read at a migration's destination took the disk from a source whose gateway was restarting.

All four have one cause. "In use" meant that a live gateway *process* had the disk attached, and a guest outlives that process.
Our audit and simulator missed it because both turned reconnection off before they fenced, and took a client that reconnected for
a new guest. Ownership was also eight fields of a disk, and had needed five fixes already.

## The design

There are now two separate things. *Ownership* says which host may have clients, and is one enum. The *attachment* says which
process draws stamps. The owner's gateway may attach whenever it needs to, so a node that attaches a disk for a background job
no longer has to remember whom it displaced, and three special cases went: `caretaken`, `displaced`, and keeping a disk
attached at shutdown during a migration.

A gateway states its whole list of clients in one event, which names the version of the ownership that it replaces. So a late or
repeated event does nothing. The list carries a serial number, which replaced the two events by which a further connection
showed that its gateway's view was fresh. The first list and the attachment are proposed together, and are ordered in one entry.

## When is a disk released after a restart?

This was the hard question. The options were reasoned, and only the last was built.

| Option | Against it |
| --- | --- |
| Record only the host, and release at the next last close. | A `qemu-img info` on the VM's own host, before the VM has reconnected, releases the disk. |
| Record how many connections there were. | The look takes the VM's place in the count. |
| Keep the whole hold after every restart. | A VM that reconnects and shuts down cannot start elsewhere for two minutes, and then its host is barred. |
| Count a connection as the guest's return once it writes. | A guest that only reads is never counted. Chosen for TCP, where there is nothing better. |
| Put a secret in the export's name. | Every existing URI and every vhost-user socket would be unprotected. |
| **Record each client's process, from `SO_PEERCRED` and the boot id.** | Chosen. It costs 12 bytes a client in the state. |

A restarted gateway can also see that an awaited process has ended. At first we used that only when another client of the same host
opened the disk, because a proxy that forks for each connection ends when the gateway dies, while its VM lives on. A review
showed the cost: QEMU reconnects only at its next request, so a VM that was shut down after a restart left its idle disk held, and
then its host barred. The gateway now releases the disk when a process ends that it has itself seen running. One that was already
gone at its start is still waited for.

## Whom to bar

Barring the whole host is right when an admin gives it up, or when its gateway is absent. After an orderly migration it would
need an admin for every move back. Lifting the bar at the next `migrate --to` would let a forgotten source QEMU in as the
destination, and its first write would take the disk. So a running gateway's clients are barred one by one, until they close.

The same goes for a snapshot that is removed while it is being read, and whose name is used again. Snapshots first had a path of
their own through the gateway, with no event. They now share the disks' path, so opening one needs a quorum of voters too.

## The hold

The leader times it as it times grace, and logs its readings, so an election neither restarts nor shortens it. Holds that
began in one entry share one reading: a dead host with 70 disks costs 24 bytes every ten seconds.

## A wrong guess

We first let a migration's source host open the disk again while the destination had clients, since "opening at the destination
never moves the disk". The simulator's new check, run on the old code, showed why not: a guest that has moved and has not written
yet is a running client too, and a new guest at the source changed its disk. The destination's claim now protects the disk like the
owner's. That needed `migrate --finish`, because a disk no longer moves by itself when the source closes.

The same review found two more. `disk apply` on a VM's own host changed its disk once the hold had expired, since clients of one
host may share a disk: such a client now replaces the awaited ones with its first write. And `--cancel` gave the disk to the
destination if the source had closed, so as not to fail a guest that had moved. The destination now keeps only a claim that gives way.

Three of 210,000 fresh seeds then migrated a guest that had just lost its disk. Its destination had not opened the disk yet, so no
bar applied to it. Our first thought was that the simulated operator was at fault. But the cluster does know that such a disk has no
guest, so it now refuses the command.

## Dead connections

The rule that a dead connection's writes never land after its client has reconnected lived in the daemon, where the simulator
could not reach it. The core now withholds the writes of a disk's other connections from each new connection's first request on,
and the front end only supplies the evidence that a client is still there.

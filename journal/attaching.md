**Superseded in part by [ownership](ownership.md), and then by [one writer](one-writer.md).** What this entry says of absent gateways, and of admitting a further client, no longer holds.

# Attaching: a disk's readers are named in the state, and the nodes check

*4 January 2027.*

## The problem

Opening a disk attaches it, which is all that one VM on one host needs. A cloud's control plane needs more: to be told
"no" before it starts a second VM on a disk, also while the first VM's host is rebooting. And any gateway could read any
disk, so one broken hypervisor exposed every customer.

## What "attach" should mean

| Option | Against it |
| --- | --- |
| The call begins a generation for that gateway | A generation belongs to one process, and must end when that restarts (R5). The call's effect would not last a reboot. |
| The call returns a secret, which the NBD client shows | QEMU has nowhere to put one but the export's name, which is in every log. It does not bind a gateway that talks to nodes directly. |
| **The state names who may use the disk** | One more thing in the state, and so a new format. |

R5 is untouched: access only narrows who may begin a generation. It has three values. We first had two, and detaching
gave the disk back to everybody. But then every stopped VM's disk, and every golden image, is readable again. So a detached
disk is nobody's, and a clone of an attached or detached disk begins as nobody's: otherwise it would show its origin's
data to all between the two calls. Disks that never meet these commands behave as before.

Neither command takes a disk from a running VM, and neither has a `force`. `take-over` was already that, and asks first.
A holder that was only reported gone is fenced by a detach, since it may be merely cut off.

## Clones made it hard

A replica can check a read of a disk with one comparison. But a clone's gateway also reads the snapshot under it, which
belongs to a disk that is not its own, and that request named only a layer.

- *Let anybody read a snapshot that has clones.* Simple, but cloning a customer's disk would publish it.
- *Have the replica look for a clone that the gateway may read.* That is a search of 40,000 disks, or a cache of searches.
- **Have the gateway name the clone.** The replica walks down from it, which is a few steps.

The gateway uses the new form only when the old would be refused, so older nodes never see it. It decides at each try
and not once for a read, because access changes without an epoch: a read that began before an image was detached would
otherwise be refused for ever. We did not want an epoch for this, as each restarts all I/O in flight and VMs start all day.

## What we got wrong

The first test attached a disk right after `dev up`, and was told that there was no such gateway: it was listening, but
its hello had not been ordered yet. A control plane will be just as quick, and as quick to detach after stopping a VM.
The call now waits up to three seconds for either before it refuses, and `dev up` waits for the hello.

## What is checked

Real processes attach, detach, migrate, clone and flatten, once under a checked load while a node is killed. A program
with a gateway's credential asks a node directly for blocks, layers and digests, and is answered before the disk is
attached and not after. The simulator does not draw these commands.

## A new client on a gateway that is behind

An outside check opened a disk on a gateway that was cut off, and had lost the disk without knowing. The open succeeded at once, by joining
the old attachment, and when the gateway caught up the new guest was fenced with the old: `EIO`, on a disk that was free.

| Option | (reasoned) |
| --- | --- |
| Keep a client that has had no answer yet, and attach anew for it | Its first write may have landed under the old generation, and would land again after another guest's. |
| Refuse to open without a lease | Leaves a whole lease in which it still happens. |
| Read a block under the attachment first | Needs no seats. But it ties opening to one slot's quorum, and misses a disk that has grown. |
| Wait until the view has moved, and knock to make it | Built first, and passed its story. We took it that a gateway hears all that it missed at once. With real processes it came in several views, and the first let the client in. |
| **Knock, and wait for the gateway's own answer to be ordered** | Two events for each further connection. A migration's destination cannot answer, and waits for the knock alone. |

So with no quorum of seats, an open disk now takes no further connection, and those that it has go on as before. A destination that
has missed somebody else's knock can still let a client in too soon.

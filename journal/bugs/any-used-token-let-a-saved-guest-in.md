# Any token that had been used let a saved guest in

## How it showed

A new token was refused to a QEMU with `-incoming`. After one `qemu-img info` with that token, the same QEMU got the disk. So a VM that had lost its disk could be restored onto its successor's data.

## Cause

The state took a token for one that a guest had run with as soon as any client had connected.

## Options

| Option | Outcome |
| --- | --- |
| Do not count listed programs that are no hypervisors. | Tried, and failed. `qemu-img` and `qemu-io` are listed as hypervisors, because each process is one client at any socket. It also counted every unseen client as a guest. |
| Count a token once any hypervisor has had it. | Not built. `qemu-img convert` could then replace the contents under a saved guest. |
| Forget the hypervisor only when another client writes. | Not built. Each client's first write would have to wait for the log. |
| **Count a token only while its latest client is a hypervisor that the gateway has seen.** | Chosen. Each connection's report sets that anew. |

The story then found a second way in. A loading hypervisor passed for the reconnection of an unseen client that had just closed or lost its connection. Only a record from before format 4, which could name no process, allows that now.

## Cost

A look at a saved VM's disk with its token means `disk admit` before the restore. So does a VM that was saved before format 4.

## What remains

A hypervisor tells its storage nothing of the state that it loads, and may get that through a pipe or its monitor after it has opened the disk. So the gateway sees the same for the latest state as for an older one.

## Every state must fit

That shows that the gateway cannot tell states apart, and not that it must admit them all. A review of the known issues loaded one state twice with one token, and it wrote both times.
From format 5, a token's record says what its clients have left behind, and a guest is let in only if every state from the end of a hypervisor fits. Gateways add two bits to the report of a client's departure, so no write waits for the log.

[The model](../../tools/model/src/saved_guests.rs) came first. It refuted the review's rule, "just one hypervisor has ever written": a hypervisor that is saved before its first write leaves a state too, and the guest that is restored from it is then the one writer.
A hypervisor that has not written must not spoil the token either, or a restore that fails could not be repeated, nor a hibernated VM be backed up.

The cost is `disk admit` before a second restore with one token, or after a second cold start. The same goes for a QEMU on NBD that had lost its connection and never needed it again, since its end looks like a kill.
Cinder and Kubernetes use mapped devices, whose clients the gateway cannot see, so nothing changes for them.

What stays is a state from the middle of the one process that then quits, and another VM's state. The gateway sees the same as for the state from its end.

## A number in the ring

On vhost-user-blk, the gateway could write a number into a spent entry of the used ring at each stop, and demand it of a loaded guest. That would reach `snapshot-load` after a restart, and a wrong guest in a prepared migration. It was designed and not built, for lack of time. Three things need care:

- A device is also stopped when a kernel that `kexec` has started resets it. The ring's memory may be in other use by then, so the gateway must first see that the ring is still its own.
- A pause answers all requests in flight, so a busy guest's ring can be full of unread answers. Only an entry's length is safe to change, and the next start must put it back.
- A guest may arrive while its destination's gateway is down, and so keep its source's number after that record has gone. It must not be refused for that.

## Tests

`a_token_restores_no_guest_once_a_restored_one_has_written_or_a_writer_was_killed`.

`a_token_restores_a_guest_only_while_a_hypervisor_is_its_latest_client`, and the story `a_saved_guest_is_not_restored_with_a_token_that_an_unseen_client_has_used_since`.

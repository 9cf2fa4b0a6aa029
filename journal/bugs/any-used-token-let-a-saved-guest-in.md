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

## Tests

`a_token_restores_a_guest_only_while_a_hypervisor_is_its_latest_client`, and the story `a_saved_guest_is_not_restored_with_a_token_that_an_unseen_client_has_used_since`.

# Two machines both wrote with one token

## How it showed

Two clients over TCP showed one token or name to one gateway, and both were served. The likely case is a VM that is started on a second machine while it still runs on the first.

## Options

| Option | Outcome |
| --- | --- |
| Hang up on the older connection. | Not built. QEMU reconnects, so the two VMs would write in turns. |
| Allow one connection at a time. | Not built. It refuses a client with several, and a reconnection through a proxy that keeps the old one open. |
| Log the address with the token. | Not built. A client whose address has changed could never reconnect. |
| **Refuse a connection while its token or name has one open from another address.** | Chosen. It needs no process and no state. |

## Cost

A client that changes its address waits until TCP finds its old connection dead. A writer cannot use two addresses at once. Readers can.

## What remains

NBD's handshake has only the export's name, and a server can hand a client nothing to bring back. So from one address, two clients with one connection each send the same bytes as one client with two.
Likewise, a new client sends what a reconnecting one would. Whatever rule refuses the first of either pair refuses the second too.

## Test

`a_token_or_name_that_is_connected_is_refused_to_a_client_at_another_address`

## The second fix: one connection, from one place

A review of the known issues found the reasons against two of the options mistaken. No writer is offered `CAN_MULTI_CONN`, so Linux and `nbdcopy` use one connection, and QEMU closes its socket before it dials again.

- An unseen writer now has one connection. A second makes the gateway send a keepalive on the first, whose host answers with a reset if it has closed that. The second waits as long as any refused open.
- From format 5 the attachment records where its client came from, and a client from elsewhere is refused until the first has said goodbye.
- `disk admit` lets one connection past both rules. The older connection then no longer counts, and the rules for late writes still guard against it.

| Other cure | Why not |
| --- | --- |
| Let the second in, and give the first only errors. | A VM that is started by mistake would take the disk from the running one, which would get it back unawares at the gateway's next restart. |
| Compare the peers' processes on the Unix socket. | A proxy may have one process for all clients, or one for each connection. |

Both were only reasoned through. The cost: a guest behind a proxy that keeps its dead connection open waits until the proxy closes that, or for `disk admit`.
We first applied the rule to names over TCP too. fio with three jobs then failed in `a_disk_is_served_over_tcp_on_a_loopback_address`. Its jobs send what three VMs would, so such a name keeps its several connections from one address.
A second client from the same place, while the first has no connection, remains. The stories are in `unseen_writers.rs`, and `a_second_client_over_tcp_with_a_guest_s_token_is_refused` was an expected failure.

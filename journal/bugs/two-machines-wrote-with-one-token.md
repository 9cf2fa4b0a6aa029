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

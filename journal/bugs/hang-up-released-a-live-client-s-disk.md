# Hanging up on a client's last connection could release its disk

## How it showed

A client wrote on a second connection and closed it. The gateway hung up when it overwrote those bytes on its first, and another host could open the disk before it had reconnected, with no bar.
Found by an attack on [another fix](replaced-tcp-connection-stayed-awaited.md).

## Cause

A connection counted as replaced, and so as closed, once a newer one had written, even if no other was left.

## Fix

If the gateway itself hangs up on the last connection, the client is awaited.

## Cost

If that connection was really a dead one, whose write came after the client had closed, the disk stays held: for the hold over TCP, and behind a proxy until that ends or opens the disk again.

## Test

The story `a_client_keeps_its_disk_when_the_gateway_hangs_up_on_its_last_connection_although_it_had_a_newer_one`, with a mutant.

## Attack

Read each way in which a connection's end is counted, for either order of two connections. The one sibling, in which the newest is hung up on and an older one then closes,
[had been fixed](disk-released-after-a-late-write.md).

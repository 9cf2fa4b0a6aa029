# A late write could release the disk of a running guest

## How it showed

In the simulator's seed 91000216, and then in a story. A guest gave a connection up and opened a new one. A late write of the old connection arrived first, so the gateway hung up on the new one when it
repeated that write. Then the old connection's close arrived, and the disk was released. Until the guest had reconnected, another host could have opened the disk, or an operator rolled it back.

## Cause

A connection that is hung up on counts as closed if its client has another. But that other one can be the very connection that the client has given up.

## Fix

Once the gateway has hung up on a client's newest connection, the end of an older one counts as a break, until the client opens another. The client is then awaited.

## Cost

A client with several connections that is hung up on, does not reconnect, closes the others and lives on keeps its disk until it ends or opens it again. Over TCP that lasts for a hold.

## Test

*sim* `a_guest_keeps_its_disk_if_a_late_write_costs_it_its_new_connection_and_the_old_one_then_closes`

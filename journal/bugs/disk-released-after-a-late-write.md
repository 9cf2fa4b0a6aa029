# A late write could release the disk of a running guest

## How it showed

In the simulator's seed 91000216, and then in a story. A guest gave a connection up and opened a new one. A late write of the old connection arrived first, so the gateway hung up on the new one when it
repeated that write. Then the old connection's close arrived, and the disk was released. Until the guest had reconnected, another host could have opened the disk, or an operator rolled it back.

## Cause

A connection that is hung up on counts as closed if its client has another. But that other one can be the very connection that the client has given up.

## Fix

Once a client's newest connection has been hung up on or has broken, the end of an older one counts as a break, until the client opens another. The client is then awaited.

## Cost

A client with several connections that loses the newest, does not reconnect, closes the others and lives on keeps its disk until it ends or opens it again. Over TCP that lasts for a hold.

## Test

*sim* `a_guest_keeps_its_disk_if_a_late_write_costs_it_its_new_connection_and_the_old_one_then_closes`

## Attack

By someone who had not written the fix. It acted only if the gateway had hung up for the late write. Two ways round it were found, and the attacker closed both:

- The new connection breaks by itself, so its client is awaited. Then the old one's late write passes for that client's comeback, and its close releases the disk.
  `a_guest_keeps_its_disk_if_its_new_connection_breaks_and_the_old_one_then_delivers_a_write_and_closes` showed that.
- The old connection's close counted as one if it arrived while the gateway was stopping. That was found by reading. `a_guest_keeps_its_disk_if_its_old_connection_closes_while_the_gateway_stops` has since shown it, with a mutant.

Also by reading: a close that arrives before the hang-up, or while the next connection is being opened, releases nothing.

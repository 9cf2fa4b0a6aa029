# QEMU sleeps for a second after a refused reconnection

**What happened.** A gateway restarted in 0.2 s, and its guests on NBD waited for 1.02 s. QEMU reconnects at once, when nobody listens, and then sleeps.

**The fix.** The keeper holds the listeners, so the first attempt waits in their backlog. [The succession's entry](../gateway-succession.md#after-a-crash) has the options.

**Test.** `clients_that_connect_while_their_gateway_is_dead_are_served_by_the_next`.

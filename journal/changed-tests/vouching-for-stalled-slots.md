# Changed tests: vouching for stalled slots

A gateway now [vouches for a stalled slot](../vouching.md#stalled-slots) too. Nine stories of waits and acceptances after a loss of power had left their gateway running, and failed because nothing waited any more.
Each now intercepts `Traffic::Vouches`, and is otherwise unchanged. `a_blackout_that_spares_the_hypervisors_needs_nobody_although_a_host_stays_off` plays the case with the vouch.

In the two tests with real processes that use `black_out_beside_a_stopped_replica`, the gateway now loses power too, and the first replica is killed, since a goodbye would get it a stand-in. Their guest opens its disk again before the operator's command, and must still not be cut off by it.

# Changed tests: vouching for stalled slots

A gateway now [vouches for a stalled slot](../vouching.md#stalled-slots) too. Nine stories of waits and acceptances after a loss of power had left their gateway running, and failed because nothing waited any more.
Each now intercepts `Traffic::Vouches`, and is otherwise unchanged. `a_blackout_that_spares_the_hypervisors_needs_nobody_although_a_host_stays_off` plays the case with the vouch.

In the two tests with real processes that use `black_out_beside_a_stopped_replica`, the gateway now loses power too, and the first replica is killed, since a goodbye would get it a stand-in. Their guest opens its disk again before the operator's command, and must still not be cut off by it.

## Review

An independent review, whose verdicts are model-labelled, compared each test with its former version.

The nine stories are as strict as before. Each differs by one line, and a gateway whose vouches are lost is one that gave none. `after_such_a_blackout_no_vouch_verifies_a_drive_that_has_lost_a_write` covers the risk that the vouch adds.

The two tests with real processes are as strict about the command, and narrower about the guest. Its connection used to span the blackout, and now begins after it. The stories still keep a guest through both.

# One slow link among a thousand refused every wave

## How it showed

[Among 1,000 nodes](../where-the-time-goes.md), `maintenance begin` was refused in two waves of three. One refusal named a slow link in another zone. The other's message was not kept.

## Cause

[The check](wave-relied-on-a-slow-port.md) took for granted that every write needs both other replicas while the wave is down. That is so only in a slot without a stand-in.
Among 1,000 hosts and 12,000 drives some link or drive is nearly always slow, so an operator would have learnt to add `--force`, which drops every other check too.

## Fix

If every slot can have a stand-in outside the wave's zone, a slow link or drive no longer holds up the reservation. The third replica and the stand-in are a quorum without the slow node, as they are after a crash.
The writes that only such a node has missed do not count either. `begin` still returns only once every levelling has ended, and that has brought the node those writes.

| Option | Why not |
| --- | --- |
| Drop the checks of missed writes and broken links too | By the same argument they are needless. But a gateway that is cut off from one node may be cut off from the stand-in as well. |
| Look at each slot once it has its stand-in, and refuse if two of its three drives are slow | With three slow hosts among 1,000 that would, by our estimate, refuse a third of the waves, for a few slots. |
| Tolerate slow nodes in one zone only | Two slow drives among 12,000 would refuse every wave again. |

Encrypting a drive in place waits for no stand-in, so it keeps the strict check.

## What remains

The choice of stand-ins does not avoid slow nodes. So with two slow nodes in different zones, a slot may have one as a replica and the other as its stand-in. Its requests then wait for the quicker of the two, as in the slots that those nodes share anyway.

## Test

`a_slow_node_holds_up_a_reservation_only_if_some_slot_could_have_no_stand_in`, and the story `with_a_zone_to_spare_a_wave_begins_beside_a_slow_port_and_no_request_waits_for_that`.

# One slow link among a thousand refused every wave

## How it showed

[Among 1,000 nodes](../where-the-time-goes.md), `maintenance begin` was refused in two waves of three. One refusal named a slow link in another zone. The other's message was not kept.

## Cause

[The check](wave-relied-on-a-slow-port.md) took for granted that every write needs both other replicas while the wave is down. That is so only in a slot without a stand-in.
Among 1,000 hosts and 12,000 drives some link or drive is nearly always slow, so an operator would have learnt to add `--force`, which drops every other check too.

## Fix

If every slot can have a stand-in outside the wave's zone, a slow link or drive no longer holds up the reservation. The third replica and the stand-in are a quorum without the slow node, as they are after a crash.
Missed writes do not count then either. `begin` still returns only once every levelling has ended, and that leaves each acknowledged write on both replicas that stay.
A silent node, a full drive, a broken link and a gateway that the leader does not hear still refuse the wave.

**The first fix was too timid.** It excused only the writes that one named slow node had missed. In the fourth run at full size, the first wave was refused all the same: "the writes of the gateway g42 do not reach every node". Gateways owed hints at every look, while eight or nine nodes were named slow.

| Option | Why not |
| --- | --- |
| Drop the check of broken links too | A levelling may not get past one. And a gateway that is cut off from one node may be cut off from the stand-in as well. |
| Look at each slot once it has its stand-in, and refuse if two of its three drives are slow | With three slow hosts among 1,000 that would, by our estimate, refuse a third of the waves, for a few slots. |
| Tolerate slow nodes in one zone only | Two slow drives among 12,000 would refuse every wave again. |

Encrypting a drive in place waits for no stand-in, so it keeps the strict check.

## What remains

The choice of stand-ins does not avoid slow nodes. So with two slow nodes in different zones, a slot may have one as a replica and the other as its stand-in. Its requests then wait for the quicker of the two, as in the slots that those nodes share anyway.
A gateway that has just been cut off from two zones' nodes is no longer noticed by its hints, but only by its probes, after ten seconds or more.
Whether there is a zone to spare is judged before the reservation. If the spare drives fill up within the next seconds, `begin` says how many slots have no stand-in, and approves.

## Test

`a_slow_node_holds_up_a_reservation_only_if_some_slot_could_have_no_stand_in`, and the two stories in `slow_ports.rs` that begin with `with_a_zone_to_spare`.

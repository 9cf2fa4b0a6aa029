# Stand-ins for every absence

## The problem

Only a reservation appointed [stand-ins](stand-ins.md). After a crash a slot had two replicas until the host returned, so a second crash stalled its guests for that long.
Among 1,000 hosts nearly every pair shares a slot. A reservation made by hand for the dead host cured the stall, so only the trigger was missing. A lease takes over five seconds to end, which is too late for it.

## The rule

[The design](../docs/design.md#the-stand-in-rule) states it. A drive needs cover if it is reserved, `Away`, or on a suspect. The levelling and the two passes of the return are as before.
The model has suspicions that are true or false at any step, and a switch that hands a suspect's seat over without a levelling. The model of leases has a flaw in which a suspicion ends a lease. Both are caught.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Who notices a silence? | Neighbours that probe each other. The leader alone. The voters. | The voters, which hear every node already. Probes would need new links. The leader alone would mistake its own broken link for a death, and its successor would begin with nothing. |
| How, where nodes skip two heartbeats of three? | Wait 2.3 s. Skip none. Ping the late ones. Send a pulse. | A pulse of a few bytes in place of each skipped heartbeat, with no reply. At 1,000 nodes that is about 1,100 more messages a second for each voter. Pings would cost twice that. |
| How long a silence? | | One interval and 400 ms, which is 1,025 ms. One lost packet costs 200 ms, and a majority must miss the node at once. |
| What about a cold start? | Count the silent nodes. List only nodes that were heard. | A voter lists only a process that it has heard, so no threshold is needed. |
| And a voter that was itself paused? | | It excuses everybody for 200 ms, in which it reads what has arrived. |
| Does a suspect lose its seat if nobody can stand in? | | No. A vacant seat and one more death would stall a slot that has two running replicas. |
| What about moves into a suspect? | Let them run. Call them off. | Call them off. Their joint quorum has no slack, so a second death would stall guests until the lease has ended. A false alarm makes such a move compare again. |
| When does a node return? | At once. After a fixed time. After a doubling time. | At once after one false alarm, and then after 2, 4 and up to 64 s. A slot has one stand-in, so the node returns at once to a slot in which another replica is missing. |
| Is a failed stand-in replaced? | | Now yes. Each replacement takes a departure or a suspicion, so it cannot loop. |
| Where is the space? | A reserve that guests cannot use. The space that moves leave. | Moves stop at 90% and guests at 96.9%. Stand-ins stopped at 90%, and now stop at 95%. A reserve of their own would have cost every cluster that space. |
| What is a wave among three zones? | The zone. One host. Half of the zone. | Half. One host at a time would take days in a large cluster, and half leaves as many spares as it needs. |

## Where a stand-in is worse than a vacant seat

**Beside a cut.** A gateway reaches only A and B, and A's heartbeats are lost for a moment. A stand-in elsewhere takes A's seat, and the guest stalls beside two sound replicas.
If probes have shown the cut, the leader now leaves that slot alone until A's lease has ended. A cut that is younger than two leases is not known yet. The guest then waits until A is heard again, and under a second more.
The alternative was a veto by gateways that still get A's answers. Their reports come every 1.9 s in a large cluster, so waiting for them would nearly double the time to cover. That was not built.

**Beside a blackout.** A slot with a vacant seat needs two hosts back, and one with a stand-in needs three, as every healthy slot does. One story plays both.
With one host of 1,000 absent, 0.3% of the slots have a stand-in. If a host then stays off, the slots that wait for it rise by 0.1%, which is computed. A second crash during an absence is far more common than a blackout, so stand-ins stay.

## Wrong guesses

- **A suspect's fills can simply be called off.** A drive that was catching up then saw nothing under way, and reported that it had caught up. A host with a flapping link never counted as flapping, and three stories never ended.
- **Only a home drive that is `Out` moves away from a stand-in.** One that flaps or is drained does too, and its move never opened where the stand-in was the slot's target. A stand-in now makes way in the zone to which its slot is to move.
- **A resync soon gives up on a dead source.** It took over two seconds, and delayed the very fill that the slot needed. A silent node is now the last choice.
- **Stand-ins were well tested.** Playing every story with them found [an orphan write that outlasted a fill](bugs/stand-in-lets-an-orphan-write-through-a-fill.md).

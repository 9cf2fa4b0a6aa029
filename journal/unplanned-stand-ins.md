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

## A plain reboot

Stand-ins at first followed the goodbye. Until their handover every quorum needs both other replicas, and over a lossy link that levelling is slow too.
So a node that is told to stop now logs that itself, and serves until it is covered or 1.5 s have passed. It does not wait if no seat can get a stand-in, or if another zone is stopping too.
A reservation by the node was the alternative. It would have outlasted the reboot, moved the voters and held up other zones' waves.

| 5% loss beside a reboot, 15 nodes on eight cores of a busy machine | Operations a second | Longest stall in four trials, ms |
| --- | --- | --- |
| stand-ins follow the goodbye | 7,014 | 167, 193, 201, 69 |
| the node waits for them | 14,281 | 30, 30, 30, 29 |

Each rate was half of that run's peak. The machine was busier in the first run, whose calm trial stalled for 39 ms against 27.

## Other measurements

These are single runs on eight cores of a busy machine, with data in memory and no link-time optimisation. No run had an error or a wrong answer.

| Trial | Nodes | Longest stall | Covered after |
| --- | --- | --- | --- |
| a host, and then another | 15 | 33 ms | 0.9 s |
| a zone, and then a host | 15 | 103 ms, as they started again | 1.2 s |
| two hosts 3 s apart, at 2,000 operations a second | 30 | 42 ms | |
| two hosts flap in turn, at the same rate | 15 | 29 ms | |
| a wave with a death, at half of the peak | 15 | 144 ms, just after `begin` | |
| the same at 70% | 10 | 266 ms | |
| two deaths at 90% full | 10 | 29 ms; 18 ms | 0.9 s |
| a wave with a death at about 86% full, at 2,000 a second | 10 | 19 ms | |
| the same at 90% and half of the peak, with drives of 256 MiB | 10 | 1,252 ms | |

In the last row a drive had some 12 MiB left for standing in, and the wave's writes came to about that. So a stand-in probably filled up, which was not confirmed. Nothing replaces a full stand-in.
A repeat with less busy data was refused by `maintenance begin`, since one drive had reached 95%.

One more run of 15 nodes shared its cores with the whole test suite, and stalled for 56 ms when calm. Its trials gave 71 ms for a host, 158 for a zone, 76 for a wave, 79 for flapping and 92 for loss.

## A stand-in that fills up

A home drive mostly overwrites, but all that a stand-in stores is new to it. So it used its 5% while the two others were a quorum, and had nothing left when one of them died. It cannot be replaced then, since a levelling needs both.

| Option | Verdict |
| --- | --- |
| Let it go on to the guests' limit of 96.9%. | It only fills later, and then gives its own slots' guests `ENOSPC`. |
| Replace it when it is nearly full. | Built, at 94%, for a drive that its own slots fill. It does not help alone: in an evenly full cluster all spares fill together, and each replacement has a moment without slack. |
| It keeps the space above 90% until its view shows a silent holder. | That view comes a second after the death. |
| It keeps that space for the writes that the gateway marks as needed. | Chosen. The gateway marks a write if another holder is late or short of space, or if the stand-in has refused it once. A write that was in flight at the death waits 25 ms for that. The mark is the existing `Reserved`, so no message is new. |

The price is that above 90% a write waits for the slower of two replicas, as it does beside a vacant seat.

The benchmark's fillers each used one slot, so a mean of 90% left some drive over 95%, and `maintenance begin` refused both of two runs at the start of this work. They now use eight slots each, which keeps the drives within about one point of the mean.

    paddock-bench failures --trials wave,wave --nodes 10 --drive-size 512M --disks 32 --disk-size 2M --away 4s --full 90

On eight cores of a busy machine, at 14,000 operations a second, the two waves stalled for 82 and 44 ms, both just after `begin` and not at the death. That shape differs from the one that gave 1,252 ms, and was not run on the old code.
The evidence for the change itself is the story `a_stand_in_keeps_its_last_space_for_the_writes_that_need_it` with its mutant.

## Towards the target

    PADDOCK_PACE_AS=1000 paddock-bench failures --nodes 60 --large-disks 16 --disk-size 4M --drive-size 2G --away 3s --rate 2000 --trials host,zone,host,zone

This has the target's pauses between epochs and its skipped heartbeats. Its 60 nodes shared eight cores with the whole test suite, and the load generator itself was up to 0.5 s late.
A host was covered after 2.2 and 2.0 s, and a zone of twelve after 3.9 and 3.7 s. Guests stalled for 1.1 and 0.9 s after the host's death, and for 3.3 and 2.6 s when the zone started again.
How much of that is the machine is not known. A zone of 50 on idle cores remains to be measured.

## An independent set of scripts

Each ran once at a286c3c9, on eight cores of a busy machine, under `paddock verify`. None had an error or a wrong answer.

| Trial | Longest stall |
| --- | --- |
| calm | 16 ms |
| two of 30 hosts die 3 s apart | 30 ms |
| a wave with a death: at 86% full; among nodes of eight drives; at 70% of the peak | 15; 43; 92 ms |
| two hosts flap in turn; 5% loss beside a reboot | 19; 18 ms |
| half of the voters die; the leader dies; it limps | 38; 18; 22 ms |
| a blackout from which one host of 30 never returns, with `whole-copies accept --after 30s`, on three shared cores | 48 s |

## On an idle machine

At 0be822b3, three runs of 30 nodes on 32 idle cores gave [the manual's figures](earlier-benchmarks.md#two-unplanned-failures), with no error or wrong answer.
They replace single runs of 10 or 15 nodes on eight busy cores. Those had covered a host in 0.9 s and a zone of three in 1.2 s. They had stalled for 33 ms with two hosts, 103 ms with a zone and a host, 29 ms with flapping, 30 ms with loss, and 266 ms in a wave at 70%.

## After the shorter paths and the revert checks

`paddock-bench failures --trials host,wave` ran three times with each build in turn, on 32 idle cores with thin link-time optimisation. Each run takes half of its own peak. No answer was wrong.

| | Operations a second | A host is covered, s | Stall when another dies, ms | Stall of a wave with a death, ms |
| --- | --- | --- | --- | --- |
| 6ed6efde | 22,007; 25,578; 25,257 | 0.86; 1.03; 1.08 | 37; 14; 22 | 21; 24; 21 |
| f38d77bd | 28,839; 27,711; 28,972 | 1.20; 1.20; 1.24 | 20; 11; 9 | 25; 22; 15 |

The peak is a seventh higher, and the stalls are no longer. Covering a host takes 0.2 s more, which we did not trace.

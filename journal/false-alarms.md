# False alarms in several zones

*10 January 2027. The stories are in `tools/sim/tests/stories/false_alarms.rs`.*

Nodes of several zones are cut off from all voters and grantors, while gateways still reach them. Their leases end, and each slot that has two of them stalls until one has rejoined.
With a cut of 9 s, guests stalled for 4 to 15 s on one machine. Among 1,000 nodes, the rejoins came [8 to 13 s after the healing](where-the-time-goes.md#the-other-events).

All figures here are from 28 nodes of one drive in 14 zones, of which four were cut off by a packet filter. Nodes, gateways and guests shared four cores of a machine with a load of about 90, in the tests' profile.
Times count from the middle of the call that removed the filter, which took up to 80 ms.

## From the healing to the first answer

These are the steps of one traced run at the pace of 1,000 nodes, after the first two changes below. The limits are computed, for hosts of their own with a round trip of 1 ms and 1 ms of processor time for each end of a handshake.

| Step | What it could wait for before | Traced, ms | Limit, ms |
| --- | --- | --- | --- |
| The node notices | The next heartbeat, each 625 ms. A dial waits 400 or 950 ms for its one SYN, and takes that heartbeat along when it fails. | under 20, by design | 1 |
| A grantor replies | 20 handshakes | 40 to 75 | 15 |
| It has the log | An open link in TCP's back-off, up to 1.6 s. A silent source, 200 ms, or 2 s among 1,000 nodes. Then 20 more handshakes, to ask who is revoked. | 15 to 50 | 10 |
| It has a lease, and `Arrive` reaches the leader | | 1 to 17 | 2 |
| The leader logs a barrier | The gap since the last epoch: 100 ms among 1,000 nodes, and up to 700 after a large one. | 5 | 0 |
| The nodes confirm it | A push that is not urgent: up to 75 ms among 1,000 nodes. | 30 | 4 |
| Pledges, and the epoch | Another arrival's rehearsal, and then all of this again. | 16 to 21; 150 more if held | 6 |
| The log has the drive's boot | | 20 to 45 | 4 |
| The first read's object is compared; floors are checked | new links, and their revert checks | 30 to 200 | 8 |

So the limit is about 50 ms. The steps are longer here because all handshakes and catch-ups share the four cores.

| Change | Why |
| --- | --- |
| **A node that most grantors leave unanswered *knocks*:** it asks one of their hosts for a bare connection every 20 ms. The first answer has it give up its stale dials and links, subscribe again, and send a heartbeat. | It removes every wait of the first and third rows. |
| **The arrival of a process that was cut off waits only for the least gap between epochs,** if a stalled slot lacks it. | Its slots have no stand-ins, so it gives them a replica at once. Processes that have restarted keep the longer gap, which gathers a cold start into few epochs. |
| **No rehearsal holds such an arrival back.** | Four nodes returned within 30 ms, and still needed two epochs. It spoils the rehearsal, so the nodes apply that epoch when it comes. |

| The first and the last stalled guest go on, ms; one pair for each cut of 9 s | 128 guests | The same, paced as 1,000 | 24 guests, paced as 1,000 |
| --- | --- | --- | --- |
| before | 398, 609; 603, 694; 478, 704 ¹ | not run | 313, 629; 344, 382; 641, 706 |
| knocks | 168, 547; 110, 441; 181, 419 ¹ | 167, 796; 217, 697; 209, 512 ¹ | |
| and the shorter gap | | 170, 450; 254, 655; and 207, 448 after a cut of 60 s | |
| and no hold | 235, 410; 164, 355; 221, 384 | 227, 561; 224, 391; 261, 356 | 125, 217; 121, 217; 137, 195 |
| and others' changes to the floors' checks (ce7bf879) | 229, 525; 183, 465; 201, 466 | 243, 519; 215, 604; 245, 464; and 184, 378 after a cut of 60 s | |

¹ From the end of the filter's call, so up to 40 ms too short.

The rows were not run in turn, except for the last column. **With 128 guests the last of them misses 300 ms on these cores.** The four cores were 99% busy until then, in two further runs.
Of their 2.4 and 2.8 s, the 28 nodes' control threads took 0.5 and 0.6, their drives 0.6, and their other threads, which shake hands, 0.7. So these runs cannot show what hosts of their own would take.

### What stands in the way

**With more disks the goal is missed by far on these cores, and the changes show no gain.** The rows above had 2,000 disks, and 200 for the 24 guests. The cores had at most 6% to spare in the runs of the new code below.

| | The last guest goes on, ms |
| --- | --- |
| 20,000 disks, 24 guests | 2,196; 1,523 |
| `paddock-bench open-disks` with 5,000 disks, 500 of them open, drives of 2 ms, and 128 requests a second; in turn | before: 1,140. After: 829; 1,236 |
| The same with 1,024 requests a second | 3,554 |

In the run of 1,523 ms, the nodes had noticed within 20 ms, and had the log after 210. The rest went into large epochs, since each arrival opens a fill for every seat that has a stand-in, and every process applies that.
Three nodes rejoined after 500 to 570 ms. Another epoch followed at once, and their boots were logged only after 1,200. The fourth node's arrival was in neither epoch.

We infer that the fourth arrival's short gap hastened the second epoch, and that older reports of stand-ins then filled it. So steps of recovery now wait while an arrival that ends a stall does. A story shows that order, and all figures above are from before it.
It shows no gain on these cores: 1,925 and 2,191 ms with 20,000 disks. With 200 disks at the pace of 1,000 nodes, the last of 24 guests went on 251 ms after a cut of 9 s, and 192 ms after one of 60 s.
A rehearsal still holds a drive's boot back, although guests wait for it.
An arrival that opened its fills only in a later epoch would be small at any size. That changes a rule of the log, and was not tried.

### Options for noticing

| Option | Verdict |
| --- | --- |
| Heartbeats every 40 ms while there is no lease | Not built. Overloaded grantors cause the very loss of leases that would multiply their load by 15. |
| Shorter timeouts of dials | Not built. Every process would send one dead grantor 50 SYNs a second, and no slow network would get a link. |
| A smaller bound on TCP's back-off | It needs Linux 6.15, and cannot be under a second. |
| **Knocks, one host after another** | Kept. A host's kernel answers, so a slow listener is told from a lost one, and gets no further heartbeat or handshake. A node sends 50 a second in any cluster, where its regular dials are 32. |

A node closes its links for a knock at most once in a lease, and never one whose handshake is under way. Otherwise a network that answers every knock late would never let it catch up.

### Among 1,000 nodes

**No interval explains 8 to 13 s.** At that pace, the code before took at most 0.7 s here. The waits that need a real large cluster add up to about 5 s in the worst case: the silent source, and for each of two epochs the gap of 700 ms and a rehearsal's second.
Those are gone. We suspect that the rest was the barrier, which waits for any two starved hosts that share a slot, while bare round trips took up to 5.2 s. No log shows that.

**Nor does an interval explain a cold start of 48 s.** At that pace, 28 nodes served all 128 guests 1.5 to 2.2 s after the last had been launched.

Two waits still grow with the cluster. A barrier's push waits up to 0.3 ms for each of a voter's subscribers, and a node that the push misses is called again after 260 ms. Neither shows with 28 nodes, so we changed neither.

**Wrong guesses.** We expected the drive's boot to wait for a heartbeat and the balancer's tick, but the replica proposes it at once. We then took the second epoch for a lost proposal, until the leader's trace showed it held.

## During the cut: a tunnel

**It is modelled and designed, and not built.** It was to follow the other goals for speed. `a_guest_does_not_wait_for_a_cut_while_other_nodes_reach_both_sides` is its expected failure.

A node that reaches another node which reaches the grantors could keep its lease. `tools/model/src/silence.rs` has that relay, which keeps answers for any time or dies with them. The three promises hold for a million seeds, with and without pledges.
They break if the relay answers in its own words, if a relayed answer counts without its log, or if a relay can lead to a copy of the grantors. So the two ends must make their own handshake, for both lanes, and each must be the process that the other's log has.

The smallest design that we found has these parts. None was tried.

| Part | Design | Why |
| --- | --- | --- |
| The trigger | A listener is lost: it has left a heartbeat and then a knock unanswered, as most grantors have. | Grantors that are only overloaded answer knocks, and so get no further handshakes. |
| The relay | Any present node that is not lost, and another for each listener. One that brings no answer is replaced, after 100 ms and then twice as long. | A relay that dies takes only a minority of the answers along. |
| The hop | The TLS hello names the listener and its session. The relay passes that hello and all later bytes on, and makes no handshake of its own. | A link keeps one TLS session. The handshake covers the hello, so the relay can change neither name. |
| Whom a relay serves | A member's logged session at its recorded address, towards a listener's logged session. It bounds the tunnels of each asker and of all. | That is the address rule's proof. A node behind address translation gets no tunnel. |
| The far end | It refuses a hello for another session than its own. In place of the call back, it compares the asker's session with its log. | A copy has another session, at either end. |
| Losses | A tunnel's end is always unexplained. | A dead relay's refusal must not pass for the listener's. |
| The way back | A knock at one tunnelled listener in each heartbeat interval. | No burst of handshakes. |
| Old programs | It is a feature of format 5. | No relay or listener of 0.4.0 ever sees such a hello. |

Each message must take one route only, since a revert check that is answered twice can hide a clock's lost time. Both lanes must share the relay, or a node could have its heartbeats answered and never get the log.
The simulator's interceptions should hold a message on any route, and only its link faults apply to each hop. Stories that cut a node off then keep their meaning.

**It would not end every stall.** A request that needs a revert check in the first moments waits until the tunnel is open, which is 200 ms with today's patience. Where all nodes are grantors, only a gateway could relay.
A filter that refuses connections answers knocks, and so causes no tunnel. And a node that reaches only its relay would stay present, until [the probes](culprits.md) find it cut off.

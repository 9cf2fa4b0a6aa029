# Grantors: running guests outlast the voters

*10 January 2027. It changes the lease rule and the epoch-barrier rule. The stories are in `tools/sim/tests/stories/grantors.rs`.*

## The problem

No read or write passes through a voter, but every lease came from five of the eight. Among 30 nodes, four voters were paused for 15 s. They held no replica of a loaded disk,
and all 128 disks stalled for 10.6 s. At the target, four hosts could stop 200,000 disks.

Serving with no lease at all is impossible. Two silent replicas may be dead, or cut off with their gateway, and only the end of their leases lets an epoch do without them.
So some set of hosts must be able to stop everything, and the question is only how large it is.

## Options

| | Hosts that stop all I/O | Hosts that stop opens and rejoins | Verdict |
| --- | --- | --- | --- |
| Eight voters | 4 | 4 | The problem. |
| A lease from the voters *or* from witnesses | all of both majorities | 4 | Not built. A departure would need both majorities. The first read on a link waits for a heartbeat's answer, so it would wait for the switch too. |
| Twenty voters | 10 | 10 | Built, in "Try twenty voters in place of a larger set of grantors" (`6836ff9c`). |
| **Twenty grantors, eight of them voters** | 10 | 4 | Kept. |
| Fifteen grantors | 8 | 4 | All eight voters are already a majority of those. |
| Sixty | 30 | 4 | Three times the heartbeats again, for a fault that leaves few slots a quorum in a small cluster. |

`paddock-bench voters` measured the two that were built, in turn, on 32 idle cores, with data in memory and thin link-time optimisation. No run had an error or a wrong answer.

| | Twenty voters | Twenty grantors |
| --- | --- | --- |
| Longest stall when eight voters lose power for 12 s; 30 nodes, 27,000 operations a second | 18, 19, 32 ms | 15, 16, 19 ms |
| When four do; when no voter reaches another (one run each) | not run | 49; 24 ms |
| 1,000 nodes at rest (one run): a voter's share of a core | 6.4% | 7.1% |
| another grantor's; any other node's | none; 0.51% | 5.9%; 0.53% |
| Nodes that answer heartbeats | 20 | 21 |
| Heartbeats a second in all, computed: each listener gets about 560 | 11,200 | 11,800, where eight voters got 4,400 |
| A command, median of 50 | 142 ms | 99 ms |
| One that begins an epoch, median of 7 | 239 ms | 233 ms |
| Code outside tests | 3 lines | about 600 |

The 1,000 processes share 32 cores, so those times are mostly their waking. They had four gateways. With one gateway for each host, a listener's work about doubles in both designs.
On three busy cores, 20 nodes went without all eight voters for ten minutes at 300 operations a second, and the longest stall was 59 ms. [Half of the peak](#ten-minutes-at-half-of-the-peak) came later.

**The choice is close.** Heartbeats cost the same. Against hosts that fail independently, twenty voters are better: disks still open, stand-ins are still appointed, and there is no new rule.
But four voters in four zones seldom die together by chance. They fail together for what they have in common: they write and replicate the log, take turns to run the balancer, and serve snapshots and excerpts.
A crash or an overload there takes twenty voters as it takes eight. The twelve other grantors run none of that, and are a majority by themselves. That is why the number is twenty, and why grantors were kept.
Commits also stay faster, and a wave has fewer voters to move. `Tuning::most_voters` can still be raised beside them.

## The rules

A majority of the voters has every committed entry. A majority of the grantors need not, and can renew an old epoch's leases for ever. Each rule below mends one use of that lost property, and has a flaw in `tools/model/src/silence.rs` or a mutant.

- **One set, always.** It grants, reports silence, and answers for watermarks and trails. Voters still hear every heartbeat, for the leader's plans.
- **A barrier's wait begins once the grantors have settled it,** and no epoch begins before that.
- **A departure counts only once it is settled.** A node that was reported gone can reach grantors that lack the entry. Each remembers that grant, and says that it has the entry only when the grant has run out. A dead node has no such grant, so nothing waits longer than before.
  With voters alone, such a lease was never waited for, and in a small cluster it still is not.
- **A restarted grantor first installs a proposal of its own.** The note in its host's memory is not enough: it confirms a barrier before it has written it. Making that durable would have put a sync into every epoch.
- **The number is even,** so that two majorities share two grantors. One may then be a copy of a host, or have forgotten a grant in a restart. The alternative was to wait for a lease after each start, which would add 5 s to a cold start.
- **It changes by one node at a time,** after the last change and every departure are settled.
- **Grantors fetch the log from any node whose heartbeat is ahead.** Otherwise the voters' last epoch could stay with the few nodes that got it.
- **Evidence outlasts the outage.** A grantor logs the watermarks of a node that has left, if the leader has heard less. A gateway's floors age only while the log grows, since nobody is reported gone otherwise.

`force-quorum` needed no change. A forced quorum gets no lease and begins no further epoch until most grantors follow it, so it cannot serve beside the ones that it has not reached. An operator declares a grantor off as for a voter, by giving its name to a new host.

## What it costs

- Half of the grantors stop all I/O even while most voters run. That takes at least five hosts, where it took four.
- A quorum that is cut off between a barrier and its epoch could always serve the old epoch until its leases ended. If most grantors are cut off with it, it goes on, and the other side stops. Nothing tells that from voters that died just then, and [no answer is wrong](an-old-epoch-for-a-whole-cut.md).
- A revocation that reaches only the voters leaves the other side's leases running. The command names the nodes that have not heard.

## Wrong guesses

- The model's first run broke the rules as they were meant. A node that had left held a lease from five grantors. Two quick changes left three, whose majority had granted it nothing, and settled the next barrier. Hence a change also waits for departures.
- Each new grantor first logged a heartbeat of every node, as a new voter does. While 600 nodes named theirs, one voter sent 78 MB in 5 s. Now only nodes that have written since are logged.
- The roll call took its attendance before it called the leader itself. With no attendance to report, the thread was due and had nothing to do, which one seed of 295 found.
- Two mutants survived at first. One story asked a node that was cut off for its epoch, so none was ever due. In the other, the one node with the last epoch was itself a grantor.
- A node was to ignore grantors that are behind it, so that two sides never serve at once. It was not built. They are at most one epoch apart, so their quorums meet, and a slow grantor would have cost sound nodes their leases.
- A new host at another address looked like a deadlock, since recording its address is an epoch. It is none: the new host's heartbeats settle the barrier.

## Ten minutes at half of the peak

    paddock-bench voters --trials eight --away 10m --nodes 20

This ran twice, on three cores that compilers shared, while the machine's load was 100 to 300 on 32 cores. Neither run had an error or a wrong answer, so guests do outlast the voters at that load. Neither shows the goal of 100 ms.

| Operations a second | Longest stall |
| --- | --- |
| 1,397 | 2.7 s, after the voters' return. Tests with real processes had begun on the same cores. |
| 1,222 | 991 ms, during the outage. The median request took 3.4 ms, and stalls over 100 ms came in irregular clusters. |

The machine is the likely cause, but there was no calm run beside these to show that. It remains to be run on idle cores.

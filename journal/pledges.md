# Pledges: a stale epoch is served for at most a lease

*10 January 2027. It changes the epoch-barrier rule from format 5 on. The stories are in `tools/sim/tests/stories/pledges.rs`.*

## The problem

The third promise forbids I/O under a stale epoch. A node that is cut off cannot know of a new one, so the most that can be had is a bound, and [that was one lease](bugs/acknowledged-under-a-stale-epoch.md).
With [grantors](grantors.md) the bound was gone: if most of them were cut off between a barrier and its epoch, they [renewed the old leases for ever](an-old-epoch-for-a-whole-cut.md).

No cure is free. Those grantors get the same messages whether the voters have committed the epoch and are cut off, or have died just before. They must stop in the first case, and so they stop in the second.
This is the blocking of a two-phase commit. What can be chosen is how long the grantors are in doubt.

## Options

| Grantors are in doubt | Verdict |
| --- | --- |
| From the barrier until its epoch | Not built. It needs no new message. But two dead voters in different zones cause a barrier, and hold it open for a lease. So voters that die within seconds of each other would stall every guest. |
| From a last round of *pledges* until the next entry | A leader that has lost the other voters during the barrier's wait would still ask, and then commit nothing. |
| The same, after most voters have answered a call that binds nobody | **Kept.** Without that call, `a_leader_that_has_lost_the_other_voters_since_its_barrier_asks_for_no_pledges` stalls. |
| The same, and a leader that gives up takes the pledges back | Not built. It would spare one round trip of the doubt, and only if the leader survives. It needs a message that must not be lost or reordered. |

## The rule

When nothing else holds an epoch back, and its log ends at some position, the leader asks the grantors for pledges. A grantor that has pledged marks its replies: they count only for a process that has the entry after that position.
The leader appends the epoch there once most grantors have pledged.

Every majority then includes a pledged grantor. So a process that lacks the epoch has a lease only from heartbeats that it sent before that pledge, and the lease ends within its length of the epoch's beginning.

- **A pledge names a position, and no epoch.** Any entry ends it, so a new leader needs to know nothing of it. A leader that no longer wants its epoch logs an entry all the same.
- **The reply is marked, and not withheld.** It counts the moment that the entry arrives, so a stream of epochs costs no renewal. It also still serves the checks for reverts.
- **A mark holds back only its own reply.** Other named positions bind all later replies, and one pledged grantor would then have stopped everybody.
- **The thread of the heartbeats pledges at once,** even if its node lacks the position. A slow node does not lengthen the doubt.
- **Nothing is stored.** A restarted grantor counts only with a proposal of its own, which comes later in the log.
- **A pledge belongs to its era,** since a forced quorum may go on from an earlier position.

`tools/model/src/silence.rs` has the bound as its third promise, and holds it for a million seeds. It breaks with no pledges, with one, with pledges that outlast another entry, and with a recovery that needs no entry.

## What it costs

| | Measured |
| --- | --- |
| The doubt, in the simulator: 12 nodes, all four voters lose power at 21 even steps through an epoch of 7.6 ms | Two steps stall the guest, so about 0.8 ms. |
| The doubt, on 20 real nodes: from a grantor's pledge until it has the entry; the median grantor of each of 60 epochs | 9.5 ms in the middle, 13 ms at 90%, 19 ms at most |
| Five of eight voters are killed in doubt; 12 real nodes, a lease of 8 s | The last write succeeds 6.3 s later. Status says that I/O waits, with `NO_QUORUM`. The write ends 0.6 s after the five are started. |
| Six voters of 14 real nodes are stopped, killed or paused, at once or 0.05 to 1 s apart; eight trials | No stall |

The real nodes ran the tests' build, with logs in memory, all on three cores of an overloaded machine. The times of the doubt came from two lines that were added for the trial. They overstate it a little, since it ends as soon as one surviving node has the entry.
Real drives add one sync of the voters' logs. Nothing was measured above 20 nodes.

A cluster at rest has no epochs, and so no doubt. With one epoch a second, as in a wave, these figures make about 1% of the time. Only a loss of most voters within that time matters. A leader that dies alone is replaced long before a lease ends.

Each epoch also takes two more round trips from the leader, in which it logs nothing. And a leader now needs its heartbeats' links to most voters for an epoch.

The outside check of the promises held in three runs that lose most voters, in two mixes of faults aimed at voters and grantors, and in two runs for the barrier.
Its guests stall among 3, 6 and 12 nodes whose voters cannot reach each other. They do so with 0.4.0 too, since those voters are replicas and get no leases.

## What remains

- Format 4 has no pledges, since 0.4.0 would not understand them. The cut is unbounded until an upgrade is complete.
- The first epoch after `force-quorum` has no barrier, and so no pledges.
- Where the voters are the grantors, nothing has changed. Most of them have each epoch in their logs, and learn that it has begun once they have a leader.

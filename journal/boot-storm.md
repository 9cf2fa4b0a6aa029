# A boot storm

The first run with 1,000 nodes and 1,000 gateways had about 100,000 opens outstanding. The voters lost their quorum, and had none a minute after the openers had been ended.
This is the log's side of that. The grantors' traffic is a matter of its own.

## The evidence

| What | Measured |
|---|---|
| Entries | The position was 2,750 at 18:12:44, and 2,794 on all eight sampled hosts when their metrics were read, after the last epoch at 18:13:02. So the log was not growing fast. It had nearly stopped. |
| Control threads on the hosts of four voters | 64 to 105% of a core from 18:15:00 to 18:15:50, with no opener left, against 4% on a plain host. |
| What five voters' control threads ran | `malloc` and `free` about a third of the listed samples. Then lookups in the state and `bare_seats` with `Cutter::cut` (cutting excerpts), and `OwnerEvent::serialize`, `speaks_for_another` and `poses_as_node` (admitting proposals). `ProposalQueue::expire` runs only without a leader. The profiles have no call graphs, so the allocator's share cannot be divided. |
| A gateways' host | 100,000 segments a second, to the very end. |

So the voters were busy with requests that led nowhere. The rates below are computed from the code's constants. The run had no counters of messages.

## The causes, worst first

| Cause | Why it feeds itself | Cure | In the test, before and after |
|---|---|---|---|
| A gateway repeated 64 overdue proposals every 0.6 s, and all of them at each change of source. | That is 107,000 a second from 1,000 gateways, all forwarded to one leader, whose queue has 16 places for each. Proposals outlive their clients, so ending the openers changed nothing. | A process has its share of 16,384 opens and closes in flight, at least 8, and repeats a quarter of that. Each outcome adds a place until the next retry. | 100 opens, voters paused for 10 s: 1,524 proposals, then under 100. The same bound holds for 1,000. |
| A turn of the control thread handled the frames of all links before it sent anything. | A leader that is silent for 0.45 s is not counted as one, and elections begin at 0.7 s. Without a leader every proposal is overdue. | After 10 ms, gateways' frames wait undecoded in a backlog, 16 at most for each. Each turn gives that 10 ms. | Only the backlog has tests. No test overloads the real thread. |
| A lookup went to the next voter after 50 ms, and a process that lagged asked all voters after 100 ms. | A busy voter is late for all of its 125 gateways. Each voter then cuts the excerpts of all 1,000. | When no I/O waits, a node is given 0.5 ms for each process, up to 1 s. | Voters asked for a name: all 3, then 1. Fetches in 1.1 s of lag: 9, then 1. |
| Nothing bounded how fast opens were ordered. | A voter sends each entry to 125 nodes. A node that stays behind loses its lease, which makes an epoch. | 200 ns for each node and event, in entries of 100 ms at most. Other events go ahead. | Paced as 2,000 nodes: all 5,000 events in the first second, then 2,000 to 3,000. |
| The log kept 2 MiB, counted in memory, where a proposal takes 240 bytes beside its encoding. | That is some 6,000 events, or two or three full entries. Whoever was further behind downloaded 30 MB, from whichever node said so first. | A voter keeps as much as a snapshot has. A node asks the voters for 1 s before it downloads from any other. | A lag of a third of the state: a snapshot, then entries. |

The tests are in `core/consensus/tests/consensus/boot_storms.rs`. The cures landed in ef7802fa and 3275c786. They were not timed one by one on real machines, and the pace of 200 ns is an estimate. [At half the size](time-with-open-disks.md#opening-and-closing), they ended stalls of 9 and 12 s.

## What it costs

- Among 1,000 nodes, the cluster takes 5,000 steps of opens and closes a second. One host alone still gets 1,000 through within a second.
- Among 2,000 processes, a gateway whose source hangs silently waits 1 s for a new name, and not 50 ms. Up to 100 processes nothing changes.
- A voter keeps up to a snapshot's size more in memory: some 30 MB in that run.
- An overloaded node drops gateways' oldest frames.

## Wrong guesses

- That a fast log had left everybody behind. Snapshots were downloaded, but the collapse lasted while there were hardly any entries.
- That the log's bound counts encoded bytes. The test of the longer log failed until its lag was counted in memory.
- Longer election timeouts were not tried. They would slow every failover, and a turn had no bound that they could have covered.

## What still stands in the way

- When I/O waits for an epoch, or a lease has run out, a gateway still asks all voters, 50 ms apart. That is right for one gateway and wrong for a thousand.
- Each node encodes the whole state after 2 to 4 MiB of entries. The `log` threads took 2.0% of all cores in the storm, and 10% of one host in the gentler run. A longer file would slow restarts.
- In the gentler run, `may_stand_in` took 0.9 to 2.7% of each of twelve sampled hosts, voters or not, with `has_left_since` and `may_be_levelled_away` close behind. Applying `OpenLevellings` calls those for all 12,000 drives. So each false departure costs every node, and may cause the next.
- The leader's pace is fixed, and does not follow how far nodes lag.
- By reading, the backlog may drop a gateway's `WatermarksSeen` and pass the `Detach` that follows it. The first is repeated, unless the gateway dies just then. A broken link could always do the same. No test shows it.
- Fifteen gateways started again because a thread hung, on hosts whose threads mostly waited for a core.

# Six hundred nodes, after the rebuild

## The problem

Nothing had run at 600 nodes since seats, stand-ins, the page store and many drives were built. In the first two runs of `paddock-bench month`, one cluster never got a quorum. The other took 72 s to create its disks, and was cut short during its blackout.

The nodes share 32 cores, so whatever each does for 20 ms stops them all for 0.4 s. Real hosts would do that side by side. But the same runs show what grows with the cluster, and what collapses under overload.

**Each figure is from one run,** with `--away 3s --outage 3s`. Other work changed between the builds too, so a column shows no single change's gain. No run had an error or a wrong answer.

| 600 nodes, 40,000 disks | At first | Tables, founding, compaction | And paced dials and epochs, with workers that share threads | And layers, excerpts, three prior threads on voters | The same, `--guests-first` |
| --- | --- | --- | --- | --- | --- |
| founding, s | never; 9 | 6; 4 | 39 | 8 | 5 |
| creating the disks, s | 72 | 46; 37 | 44 | 11, with nodes still behind | 6, likewise |
| `maintenance begin`, s | | 15.7 | 15.6 | 15.5 | 15.7 |
| longest stall of a wave with a crash, s | | 4.1 | 19 | 24 | 5.3 |
| a blackout, until all is served, s | | 60 | 64 | 77 | |

`maintenance begin` gives up on missing stand-ins after 15 s, which is what those runs show.

| 100 nodes of 6 drives | At first | Second build | Third | Fourth, `--guests-first` |
| --- | --- | --- | --- | --- |
| `maintenance begin`; longest stall meanwhile, s | 9.8; 3.5 | 11.8; 4.4 | 8.0; 2.4 | 8.0; 1.3 |
| longest stall from then until three copies, s | 4.6 | not apart | 0.7 | 0.4 |
| a blackout, until all is served, s | | | 37 | |

## What the profiles showed

These are seconds of processor time, for 80 nodes with 40,000 disks on eight cores, before and after the second build.

| Cost | Before | After | Cure |
| --- | --- | --- | --- |
| A restart created all disks again, from 1 MB of log. | 96 | 26 | A node also compacts its log by the work of replaying it, a random time after the burst. |
| Every node applied partial reports of verifications, each of which listed most of a drive's seats. | 34 | 12 | Such a report waits in proportion to its length and to the number of unverified drives. |
| Each node compared all changed pages of slots, for jobs that did not exist. | 44 | 2 | It does so only if a disk has a job. |
| In each epoch of a wave, each drive looked up every move twice. | 40 | 23 | A move now carries a few bits of each of its drives, which came later and was not measured at this size. |
| For each waiting report, and in each turn, the leader asked whether it ends a stall. | | | It finds the stalled slots once an epoch. |

**Founding** was reproduced with 130 nodes on one core. A dialer gives up after 4 s, and its hello stays in the backlog. A voter that was 4 s behind thus answered only dead connections: 4,100 in 38 s. The listener now skips those.
Each process that lacked an epoch also asked all eight voters within 24 ms, which now takes longer in a larger cluster.

**Copying pages.** Creating the disks took 0.25 s of the whole machine for each entry. Slots are hashes, so 2,000 changes touch nearly all 512 pages, and each node copied 8 MB. Changes now gather in a small map first.
Smaller pages would have gained little, since a wave's entry changes one slot in 23.

| `--example wave`, 12,000 drives | Entries | Applying all, ms | The longest, ms | Log, kB |
| --- | --- | --- | --- | --- |
| `begin`, [earlier](stand-ins.md) and on another machine | 18 | 265 to 379 | 25 to 37 | 1,047 |
| `begin`, now, with a tenth fewer stand-ins | 11 | 141 | 20 | 956 |
| the wave returns, now | 17 | 133 | 15 | 192 |

The log is as large as it was. One report for each host would shrink it, but no profile showed its size to cost anything.

**Handshakes are what is left.** Two of 600 nodes share three slots. So a wave's levellings need about 52,000 new links, and a blackout's verifications 340,000. A link costs both ends together about 2 ms there, with its heartbeat.
That is 0.2 s for each host, or 3.5 s of the whole machine for a wave. Drives now dial more slowly the more of them do so at once, and the leader rests after an entry that is full of moves.
The price on real hosts is about 4 s of each `maintenance begin`, and a minute until all is verified after a blackout. Guests' reads do not wait for that pace.

## Wrong guesses

- **The voters starve, and so all stall.** They do need a good part of a core. Their liveness and port threads now come first in a cluster of 50 or more. But the stalls stayed.
- **The control thread needs no priority.** With it, founding took 5 and 8 s. But the voters ran so far ahead that 700 to 2,500 links timed out, and `status` took 4 s, so the commit "Leave a voter's control thread its ordinary share" took it away.
  In the three runs after that, **founding twice got no quorum in 120 s, and once took 65 s.** That cluster then refused `maintenance begin`, since a voter did not answer. No listener had a backlog, and each voter had at most 22% of a core.
  Raft takes a voter for silent after 450 ms, so starved control threads are the likely cause. What keeps the other nodes busy meanwhile is not known.
- **Pacing the dials ends the stall of `maintenance begin`.** At 12,500 links a second they still fill the machine. Any slower, and the command cannot return in 10 s.

The stalls of 19 and 24 s began when workers came to share threads. A thread's load is its processor time, so one that is starved looks idle, and is given every worker. `--guests-first` cut the stall to a fifth, which points there.
A worker that moves must also dial hundreds of drives. In a cluster of over 128 drives each worker now keeps its own thread.
With 130 nodes on eight cores of a busy machine, the longest stall was 15 s before that and 1.6 s after. No run at 600 nodes has come far enough to show it.

## A dead drive among 12,000

`paddock-bench recovery --loop --drive-size 4G --data 1G --losses wiped-node --runs 1` filled one drive at 617 MiB/s at rest, and at 284 MiB/s under load. The device was in memory, and the fill took under 4 s.
With the lower rate for every drive, `cargo run --release -p paddock-membership --example drives -- 298` has three copies of a 15 TB drive again after 9.4 minutes. The links' 10 Gbit/s are assumed.

## Not built

- **One link for both directions** would halve the handshakes. But only the accepting end may stop reading, and only accepted links can be ended for a drive that hangs.
- **One holder reports a levelling for both,** if their digests are equal. That would halve its links, queries and reports. It changes the levelling rule, and needs the model first.
- **Remembering verified certificates** would save about 6% of a link's cost.

## The control threads' priority is back

Without it, founding 600 nodes found no quorum in two runs of three. With it, founding had taken 5 and 8 s. So its removal was reverted. Nothing has run at 600 nodes since.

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

Without it, founding 600 nodes found no quorum in two runs of three. With it, founding had taken 5 and 8 s. So its removal was reverted. Since then, 16 foundings of 16 have succeeded, in 4 to 9 s.

## The whole month

Each column is one run on 32 cores and 128 GiB, with `--quick --away 3s --outage 3s` and the full numbers of nodes, disks and operations. The first had no link-time optimisation, and the others thin.
No run could last over 15 minutes. In the last, the machine's host withheld an eighth of the processor time. No event that ended had an error or a wrong answer.

| Seconds; longest stall | 600 at a744c78a | 100 of 6 drives, cheaper steps | 600, the same | 600, and the cold start's cures |
| --- | --- | --- | --- | --- |
| a wave | 54; 14 | 23; 5.5 | 36; 7.7 | 40; 7.4 |
| random reboots | | 10; 4.4 | 23; 16 | 25; 18 |
| joins | | 60; 0.3 | 99; 2.9 | 94; 4.2 |
| a false alarm | | 13; 7.7 | 34; 27 | 40; 22 |
| a crash during a wave | | 27; 4.1 | 56; 14 | 114; 77 |
| a cold start | | 48; 42 | **no end in 565** | 141; 111 |
| all at once | no end in 117, in another run | 117; 12 | | 265; 122 |
| a blackout | | 74; 20 | | cut off within 97 |
| least free memory, GiB | 24 | 66 | 20 | **3** |

The month of 100 nodes passed, with 3,851,675 checked operations. In each crash during a wave, most loaded disks stalled for want of processors, which status does not show.

**Wrong guess: handshakes are what is left.** At a744c78a a wave took 436 s of processor time on the control threads, 595 on the drives', and 213 on those that accept links, write logs or serve the API. The load alone takes about 12 cores.
Every node applies six steps for each of 39,000 slots, with cold caches. The profile of 100 nodes on eight cores was flat otherwise. TLS uses X25519 and P-256, with no post-quantum exchange.
Longer gaps between epochs might end the stalls here. They were not tried, since [separate machines](separate-machines.md#a-third-question-600-nodes) meet the goals and would only be slowed.

### Cheaper steps

Only the first of these was measured alone.

- Open moves are smaller, a drive's slots lie in arrays and not in a tree, and a report changes its move in place. In `--example wave`, applying `begin` fell from 432 to 198 ms, and the return from 338 to 176. That is one run each, on a busy machine.
- A node that lags repeats its reports of moves, and the leader ordered each repeat. It now drops those, as it did for verifications.
- A node that was too busy to read a reply in 200 ms subscribed to the next voter too. It now waits 2 ms for each member. So at 600 nodes it leaves a hung voter a second later, and relies on urgent fetches meanwhile.
- With a large state, the heap is trimmed every 20 s in which an epoch began, also under load.
- Each of the event log's two files is allocated for one and a half snapshots, and not two. That saves 5 to 9 MB a node. On a full file system, the state now has less room to grow.

### The cold start

The collapse was not profiled at 660 nodes, so these three causes come from reading the code. They were cured together.

- Every drive catches up, but dialled at the pace meant for a tenth of them. It now has a blackout's pace. **On real hosts, 600 drives thus need about a minute to catch up after a cold start.** Guests' reads do not wait for that pace.
- Nodes that start slowly are reported gone, and each causes 1,200 levellings, which its rejoin calls off. From 128 drives on, levellings now wait while most drives are catching up, for two minutes at most.
- Each entry with a rejoin had every node index all open moves. It now searches them for its first 32 drives.

With 130 nodes of two drives on five cores, all disks were served after 66 s. Before, they were not after 75 s.

### What is left

A blackout of 726 nodes needs some 400,000 links, when 54 GiB are in files and 50 in heaps. Of each node's files, about 30 MB are the event log and the audit log, and 16 MB the store's ring.
Closing a resync's link as soon as its drive has no more slots to compare would be the next step.

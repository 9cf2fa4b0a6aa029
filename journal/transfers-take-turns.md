# Transfers take turns

**Problem.** After `disk snapshot --all`, the first read of a new clone waited for all the night's reconciliations. Outside testing measured 76 s beside 20,000 disks and 646 s beside 200,000, where each node grew to 3.2 GiB.

A node began every transfer at once, and each booked its 16 listings with the pacer, first come, first served. A booked step took about a kilobyte. After ten seconds the two other replicas' nodes booked the same work again.
Each epoch then handed every transfer to the gateway anew, and began every step again, on a thread that serves guests.

**The limit.** A reader needs one round of listings, one entry in the log, for which the leader waits 25 ms, and its own next try, which comes every 100 ms. So about 0.11 s is the least without further changes.

## How a node learns that somebody waits

These were worked through on paper.

| Option | Why not |
| --- | --- |
| The newest snapshot first | A clone of one of the night's own snapshots still waits. |
| The reader asks the reconciling node | That is a new message, so it needs format 5 and a bound for each gateway. The reader must know who reconciles, and ask again when that changes. An export waits at the admin API, and reads nothing. |
| The reader proposes an event | It needs format 5 too, and costs an entry. |
| **The state shows it already (chosen)** | Whoever opens a snapshot is recorded as its reader, and a clone's guest as its attachment. `NodeJobs` finds both among the changes of each view. |

So it works in format 4, for a standalone gateway of 0.4.0 too, and a node that starts later finds the same readers. A layer stays *awaited* until it is reconciled, even if its reader has gone.
The runner of backups waited at the admin API without opening the snapshot. It now keeps the snapshot open while it waits.

## How many run at once

| Option | Why not |
| --- | --- |
| A fixed number, to their ends | Transfers that wait for a failed drive, or that have 64 TiB to list, keep all the places. |
| Another whenever the pacer has room | Stalled transfers book nothing, so all 200,000 come in. Two large ones keep all others out. |
| Every transfer's steps in turn | All end together, at the night's end, and each keeps its progress in memory. |
| **Turns that end (chosen)** | 32 at a time, for 250 ms each while others wait. |

The details each prevent a failure:

- A step outlives its turn by up to ten seconds. Otherwise a drive that is slower than a turn would never let a step end.
- A turn begins only while the pacer has little booked. Otherwise turns end before their steps begin, and let in ever more.
- A transfer keeps its turn until the log has its end, and large clusters give each node fewer turns. That bounds what an awaited end finds ahead of it at the leader. No large cluster has measured this.
- The queue goes round the projects. Within a project, first turns, further turns, flattenings and help are served in rotation.
- A helper takes its disks in an order of its own. Its work is then seldom done twice, so it needs no lower priority, which could have starved it behind its own stalled transfers.
- Awaited transfers have a second queue and a second pacer. So a node's transfers can take twice the drives' share that they took before, but only while readers wait.

An epoch reviews the running and the awaited transfers at once, and the others 128 in each millisecond.

## Empty layers

A request for a slot's digests counted as 128 KiB, although a replica answers it from memory. It now counts as 32 KiB, and each digest as 384 bytes, so a full page costs what it did.

We did not skip the layers that no attachment can have written. That changes the reconciliation rule, needs format 5 and an argument about forced quorums, and gains nothing where every disk has its VM.

## Figures

Three nodes and two standalone gateways shared three cores of a busy machine, in the profile `trial`, with drives in memory. The disks had 50 GiB, and most were empty. Each figure is of one run.

| | Before, 20,000 disks | Turns, 20,000 | Turns, 200,000 |
| --- | --- | --- | --- |
| A new clone's first read, at another standalone gateway | 74 s | 0.11 s | 0.12 s |
| The same for one of the night's snapshots, and for a clone of one | | 0.12 s | 0.12 s |
| An export of one | | 0.08 s | 0.09 s |
| 100 such clones, opened and read at once | | 0.41 s | 0.40 s |
| Until 40 sampled disks were all reconciled | 84 s | 31 s | 278 s |
| The nodes' processor time until then | 104 s | 50 s | 453 s |
| The largest node, before and at its peak | 84 and 393 MiB | 83 and 122 MiB | 270 and 721 MiB |
| The longest stall of four guests whose disks were among them | 113 ms | 55 ms | 37 ms |

With the cheaper listings too, the night of 20,000 disks took 16 s and 27 s of processor time, and the longest stall was 22 ms. That of 200,000 took 96 s, of which the command itself took 53, with a node's restart in the middle.
There a clone's first read took 0.12 to 0.14 s and an export 0.33 s, the largest node had 643 MiB, and no guest stalled for over 69 ms outside the restart. That build also had [the indexes for events](cost-of-events.md).

On drives of 2 ms, behind FUSE, beside 60,000 disks, the first reads took 0.11 to 0.12 s, and 100 clones at once 0.48 s.

## What stands in the way

**Slow drives set the night's pace.** With 20,000 disks on drives of 2 ms and four light guests, 14 of 40 sampled disks were done after 39 s, against 11 after 36 s before. The guests' longest stall fell from 5.8 s to 16 ms. But that is about 150 disks a second, against 1,200 in memory, and the processors are mostly idle.
Our guess, which we did not measure: a request for digests waits for the store's next commit, and the drive's window for background work takes that wait for a queue.

**A restart stalls guests beside 200,000 disks, night or not.** On these three cores, restarting one of the three nodes stalled the guests for 0.7 to 0.9 s before the night, and for 1.3 s during it. With 150,000 disks both took 1.0 s. We did not find out why.

**While a node is cut off,** `slots_that_await_a_survey` visits every disk that awaits a reconciliation, each time the leader looks for levellings. We read that, and did not measure it.

**A reader does not go ahead of its own project's other readers,** and a disk's layers are reconciled oldest first, one entry each. Reading a snapshot of 64 TiB still needs its 16,384 listings first.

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

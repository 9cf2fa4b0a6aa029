# The cost of events

**Problem.** Outside testing found two commands whose work grew with something that they did not name: [a quota's check](bugs/quota-visits-all-disks.md), and [the search for hidden layers](bugs/removed-snapshots-pile-up.md). An event's cost is declared by hand and is zero by default, so there would be more.

**The rule.** `apply` visits only what its event names, or the event pays for the rest in `work_of`. Paying changes only how the leader fills entries, so it needs no format.

## The check

The large tables count their visits in a debug build. The fuzzer's generator draws 60,000 events and commands, and each is applied to a state with 20 and with 200 of everything: disks, hosts, tokens, readers, clones, bars, revocations and disks in the trash.
A second test does the same for a disk's layers, and allows a linear growth. Counting allocations, as two earlier tests do, would miss a scan that only reads. Counting time would be flaky.

| It found | Now |
| --- | --- |
| An epoch in which a drive rejoins or goes out visited every disk with a job, which in a night is every disk. We found this one by reading, while we followed another report of the check. | an index of recoveries |
| Removing or renaming a snapshot's disk visited every host that had ever read a snapshot, for each snapshot. | an index of each snapshot's hosts |
| `disk attach` visited all bars and revocations. | it looks the name up |
| Deleting a disk, a roll-back and a retention cost the square of the layers. | they pay; the layers are bounded |
| `gateway readmit`, `gateway evict`, `acknowledge-loss --all` and `accept-loss` paid too little or nothing. | they pay |
| A new weight for an unknown node made `apply` panic, after a change of the same day. | it is refused |

**What it does not see.** About a fifth of the kinds of command and two fifths of the other events are never accepted in its states, so only their checks are counted. Its states have three nodes and no fault, and its commands are never late. A new table is counted only if it calls `visits::note`.
A node's arrival reviews the holds of its own gateway's disks without paying, since paying would split a wave's return into more epochs.

## A project's totals

These were worked through on paper.

| Option | Why not |
| --- | --- |
| Compare only the disks that the command names | A command that adds a disk or a snapshot still needs the total. |
| Keep each disk's count in its record | Records are compared and sent in excerpts, and the count depends on a table of the part above. |
| Compare each entry's state with the last | Every entry pays for a diff, and a replay can no longer change the state in place. |
| **The table of disks notes which have changed (chosen)** | Every change passes through it. |

The changed disks are counted again after each event. A question that comes sooner counts them itself, so no answer depends on when that happened, and a stored log replays as before. The invariants compare the totals with the plain sums.
A state that has just been decoded has counted no disk, so its first entry visits the projects' disks once.

# Attacks on commits, queues and verdicts

Three mechanisms had met no independent attack at `a744c78a`: the store's delayed seals and shared syncs, each drive's queue, and the verdicts on links and slow drives.
**None of the attacks lost data or got a wrong answer.** The diagnoses are model-labelled.

## What the earlier checks could not see

[The outside checker](promise-checks.md) and the audit keep their stores in memory. Each device operation then ends at once, so no sync is shared, one commit is in flight, and a queue seldom forms.
The project's own power cuts use a loop device, which turns each durable write into a flush of everything. That would hide an ordinary write that is taken for durable.

So the outside checker got a drive of its own, as a file on FUSE, which the nodes use through io_uring. A durable write saves only itself, and a sync only the writes that had ended before it began.
Operations take random times, and overtake each other. The power fails in the middle of one of the next 30 writes, and each unsaved sector is then kept or dropped. With a sync that left out 16 writes, the first cut destroyed all three stores.

| Scenario, with three seeds each | Faults | Result |
| --- | --- | --- |
| Blackouts | 14 cuts of all nodes: beside a flood, with one replica out of reach, within 40 ms of a lone write, and during a start. | Held. |
| The random mix | Every kill cuts the power, beside snapshots, clones, take-overs and migrations. | Held. |
| Queues | One quiet disk and three floods, through three reboots and 80 s of an operator's commands. | Held. No request took 5 s in the reboots, every catch-up and snapshot ended, and status blamed no link or drive. |

These runs checked 174,218 reads and 148,416 acknowledged writes, and counted the copies of 1,728 blocks. With the trial runs, a drive lost power 189 times, and 81 of those dropped sectors.
The machine's load average was near 100, so they say little about time.

Two more seeds of each ran on the release build of `ba4d5b32`, with a deeper flood. All held, with 201,730 reads, 143,050 acknowledged writes and 124 cuts of a drive, of which 59 dropped sectors.

## By reading

- **Seals.** One bad page in the last commits can drop all that were in flight together, and not only the very last. The watermark shows that as before. The documents now say so.
- **Shared syncs.** A batch ends only with a sync that began after its last write. A root follows a sync and the end of every write that it covers. No page is used again or discarded before such a root.
- **Queues.** A request waits before its admission, so its epoch, generation and revision are checked at its turn. The queue can reorder only as a network can. A ping can overtake the writes of its link in the other lane, which costs a repeat or a hint.

## Verdicts

A verdict on a slow drive changes no seat. It holds up only `wait` and the maintenance of other zones.

**A verdict on links costs a copy, and so can cost availability.** Six nodes ran under load, and large packets were dropped between one node and the others. The gateways still reached it.
It was levelled away from 7 to 9 slots that got a snapshot. When a second node was then killed, 7 slots stalled, which three disks used, until 5 s after the links had healed. All 34,457 reads were right.
The verdict was true, status had said to stop no other zone, and `maintenance begin` had refused. The runbook named the lost copy, but the design said that no quorum depends on a verdict. It and the promises now state this limit.

No false verdict was found that lasts. Only a node's own probes can call it cut off, both other replicas must be sound, and its first echo from another zone ends the verdict.

## Fills behind a slow link

A task may begin whenever none of its sources is late, even if 64 late ones run. Behind a slow link a source is prompt just after each answer, so that is no firm bound.
In a story with 320 slots of 256 KiB and a link of 256 KiB a second, 164 tasks ran at once. The slots were handed over as fast as with the bound, so nothing was changed.

With or without it, that fill received twice the bytes that it lacked. Presumably its own handovers make epochs, which void the pages on their way. That was not traced.

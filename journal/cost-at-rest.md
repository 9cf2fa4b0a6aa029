# What a node costs at rest

## The problem

In [a month of 600 nodes](bounded-dials.md#at-full-size), the busiest voter took 44% of a core at rest, where earlier runs had 5 to 7%. Separately, a node's peak of memory in a cold start seemed to have risen from 100 to 173 MiB.

## The processor

We ran 120 nodes of one drive with 40,000 disks at the pace of 600, on eight cores of a busy machine. These are percent of a core, in two spans of 8 s, from 12 s after the disks were made.

| Thread | A voter | Any other node that grants no leases |
| --- | --- | --- |
| liveness | 2.6 to 2.7 | 0.2 to 0.3 |
| the log, in a span in which it compacts | 2.8 to 3.0 | the same |
| control | 0.3 to 0.8 | 0.03 |
| the drive | 0.2 to 0.3 | 0.3 |
| the rest | 0.3 | 0.3 |

The liveness thread's profile is flat, and a tenth of it is switching threads. So only fewer messages help. They are computed here from the intervals, in messages a second at one voter.

| | 600 hosts of one drive | 1,000 of 12 |
| --- | --- | --- |
| regular heartbeats | 480 | 530 |
| pulses, which have no reply | 480 | 1,070 |
| heartbeats that anti-entropy hastens | up to 300 | up to 6,000 |

**The month measures too early.** Each node compacts its log once, 3 to 25 s after the disks were made, and that takes it 0.24 s. The month's span of 3 s lies within that time, so the busiest of eight voters is likely to have 8% from this alone. We left the benchmark as it is, so that its runs can be compared.

### Anti-entropy's heartbeats

Each visit needs a new link, and a link's first request waits for a heartbeat that is sent after it.

| Option | Why not, or why |
| --- | --- |
| Hold the visit's queries until a regular heartbeat | That takes up to 1.9 s. The visitor would take its peer for hung, and the peer cannot tell those queries from a fill's. Not built. |
| Keep the links | That is 1.56 million links. Not built. |
| **Open the next visit's link during this one** | `AwaitHeartbeat` in the background counts as a link's first request, and hastens nothing. Visits are 2 s apart, so a regular heartbeat falls between. No rule and no message changes. |

The first visit of each cycle still hastens one, and so may any visit under a lease of more than 5 s. A cluster of under 64 drives does as before.
In the simulator, ten hosts of six drives at the pace of 1,000 sent 87% more control traffic with disks than without. The story now allows 5%, since a [revert check](revert-checks.md) in each heartbeat's place would add 9%.
Among the 120 real nodes, a voter's liveness thread then took 1.9 to 2.0%, and a plain node's 0.12%. But compaction, which we had not touched, fell as much as the voter's share did, so that pair of runs shows no gain for a voter. With one drive a host there is little to gain.

## Memory

**A cold start's peak was the ring.** Each drive read its whole ring of 16 MiB before it looked at any page, and a host's drives start together. That was 124 of a node's 125 MiB of heap at its peak, with eight drives.
The program before encryption did the same. We guess that decrypting makes more of the drives overlap. A start now reads 2 MiB at a time, and keeps only the parts that hold frames of the current run.
With six nodes of eight drives and 5,000 disks, on three busy cores, the median peak fell from 150, 150 and 150 MiB to 68 and 68. That includes 28 MiB of the program. The newer build has a few other changes too. A ring that is full of frames is still held whole.

**A wrong lead.** With one drive the peak also seemed to have risen, from 71 to 98 MiB. The newer program lay in a file system in memory, so its 27 MiB counted as shared memory and not as a file.

**Memory at rest has not risen, and was not cut.** With 40,000 disks a node has 62 MiB of its own, before and after, beside 27 to 30 MiB of the program, which all processes share.

| Of the heap | MiB |
| --- | --- |
| the disks' records, of 390 bytes each | 15 |
| the tables of layers and of disks | 10 |
| the slots' rows | 8 |
| a copy of the log's file, from which a scrub repairs it | 6 |

The goal of 64 MiB includes the program, so it needs nearly half of this gone. In a benchmark, each node also has 38 MiB of files in memory: two logs and the audit trail. So 600 nodes need 60 GiB before they hold any data.

## At full size

`paddock-bench month --away 3s --outage 3s --events wave` ran once with both changes, on 32 idle cores and with thin link-time optimisation. **It still fails in its first wave.**

| | The run before | Now |
| --- | --- | --- |
| the busiest voter at rest, % of a core | 44 | 24 |
| the median node | 4.4 | 4.0 |
| the longest stall in calm, s | 1.3 | 1.9 |
| slots not levelled when `begin` gave up | 27,789 | 27,626 |
| memory in use, GiB | 100 | 97 |

These are single runs with other commits between them, and by the count of messages our change can explain only a part of the voter's fall. **So the rise from 7% is not fully explained.**

A script beside this run added up the threads' times. It competed for the cores and was often late, so its figures are rough.
- The machine is never at rest in this benchmark: 29 of its 32 cores were busy on average. Around the span at rest, the control threads and the logs' threads took more than the liveness threads.
- Four epochs began while the disks were made, where there should be none. We guess that starved nodes were suspected, and kept no log that would show it.
- Of the memory, 47 GiB were the processes' own and 46 were files in memory. The files took 26 GiB within 25 s of the start.

## Still open

A wave opens all its levellings at once, and each new link hastens a heartbeat to every listener. With 120 nodes on eight cores, [that takes a third of the processor time](cost-of-a-wave.md).
A longer gap between such heartbeats would thin them. But a query that is held for 150 ms makes its source seem hung, and a drive's tasks would wait in turn. We could not measure that in time, and changed nothing.

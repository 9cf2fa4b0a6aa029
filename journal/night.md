# What a night of snapshots costs

With [revisions](revisions.md) and [local coalesces](coalescing.md), what remained was work that grew with the number of disks for each event.

| It visited | Now |
| --- | --- |
| every open job, for each view of each node | only the disks and slots that differ from its last view. That uncovered [a race](bugs/worker-drops-a-job.md) |
| every disk, when a gateway restarted | an index of attachments |
| every disk and every slot's placement, for `status` | indexes, and targets that are remembered until the placement changes |
| a push's entries, to encode them for each learner | one encoding |
| the whole state, to write it after each 2 to 4 MiB of log | the log may grow to an eighth of the state |

We first meant the log to grow as large as the state. But a restart replays a MiB of entries in 0.9 s, and decodes the whole state in 1.1 s. An eighth is about one night.

## The cores at full size

The example `night`, on a busy machine: 1,000 nodes of 12 drives, and 200,000 attached disks with seven snapshots each.

| | |
| --- | --- |
| a night's epochs, and its log | 0; 13 MiB, applied in 11.5 s |
| the state | 109 MiB; encoded in 1.2 s |
| an event, with 200,000 jobs open | 35 to 87 µs, and 8 to 15 µs for a node's cores to follow |
| `status` | 0.4 s; 0.6 s with 1,223 stalled disks |

## Real processes

`paddock-bench night` ran 8 nodes, 4 gateways and 1,000 disks on three cores of a busy machine. No night by itself made an epoch, no disk failed, and no read was wrong. All at once, it did 376 to 607 disks a second.

Its latencies are not settled. At 100 disks a second, other disks' p99.9 was 5, 19 and 42 times the calm one in three runs, and in the last a hot disk fell 3 s behind its schedule.
In the second, the threads ran for 2.2 cores and waited for 14 to 18. The night itself took 0.85 of a core, of which 0.5 went to the control and liveness threads.
So the next thing to try is to report a batch's reconciliations in one entry.

**Superseded in part by [six hundred nodes](six-hundred-nodes.md).** These runs are from before replication and the store were rebuilt.

# What broke at 600 nodes

*4 January 2027. Figures are from `paddock bench month` with short absences, one run each, on a 32-core machine that
others were using too (load average 100 to 600). Between runs the crowd changed as well as the code, so trust the
memory and byte counts, and take the times as signs. [The runs at scale](runs-at-scale.md) has the figures for the record.*

Six hundred idle nodes had always been fine. The first run with 40,000 disks and a load returned no wrong byte, and
missed its goals for time and memory. Three of the four causes had one shape: something that is cheap for one peer was
done for every peer at once.

## Asking again made it worse

Creating the disks took 68 s. An ordinary node spent 2.1 s of CPU on it, and a seat 10 s and up to 246 MiB.

A process that hears of a later position asks one seat after another, 3 ms apart, so that a paused seat cannot hold it up.
Each seat answered with all that was missing, up to 256 KiB. On a busy machine every answer takes more than 3 ms, so
a node could be sent the same entries by every seat, and was then busier still.

- *Wait longer before asking again.* That gives up what the asking is for: I/O stalls while a node lacks an epoch.
- *Wait in proportion to the size.* The asker does not know the size.
- **Answer briefly, and pull the rest (chosen).** An answer brings 8 KiB at most, which covers the epoch of a zone that
  stops. Anything larger is asked of one node at a time. It costs a large entry one more round trip, and only when its push is late.

A heartbeat's answer that names a later position also started the asking, although the source was holding that entry back
on purpose. A node with a lease now gives it 100 ms. In the simulation, with 20 to 40 ms of latency and 20,000 disks,
the bytes sent are 1.002 times the bytes needed, and a test holds them under 1.5.

That was only part of the seats' memory: 147 MiB remained. Each follower's link had its own copy of each entry, in a
buffer that stayed large. One shared copy brought it to 69 MiB.

## Refusals did the same

A cold start, in which nobody has missed anything, counted **2,518 MiB** of catch-up. A stale request is refused with the
entries that its sender lacks (R4), once for each link and epoch. A node that is catching up has 570 links, and never
reads those entries. A gateway does read them, but needs them once and not from 600 nodes. Now a merge gets none, and a
gateway gets up to 8 KiB and pulls the rest. The same cold start counted 982 MiB. We have not traced that remainder.

This narrows R4's words, but no safety rested on them: a refusal already came empty when the sender was far behind.
2,000 seeds of the simulator passed after the change.

## An operation needs a quiet epoch

In one wave 99% of the disks stalled, the worst for 9.3 s. Its 30 returns and 30 catch-ups had made 38 epochs. An
operation ends only when its answers share an epoch (R5). Epochs could come every 50 ms, which is ample for 9 nodes. But
600 nodes that share 32 cores can take longer than that to install one, and then nothing ends until the epochs do.

The gap now grows with the cluster, by how much anybody waits for the event:

| Event | Gap | At 600 nodes |
| --- | --- | --- |
| a departure, whose node waits only a second | 50 ms | 50 ms |
| a return, which a stalled disk may wait for | 0.6 ms a node | 360 ms |
| caught up, moves and handovers | 1.5 ms a node | 900 ms |

Small clusters keep their 50 ms. Open moves were also halved, to 2,048, since applying 4,096 took 25 ms on every node.

| | before | after |
| --- | --- | --- |
| a wave: longest stall | 9.3 s | 0.26 s |
| 60 joins: longest stall; until balanced | 3.7 s; 133 s | 0.94 s; 72 s |

The second run also had a higher CPU priority, so not all of that is ours. On separate machines the same wave made 12
epochs. The price is that a return can wait 360 ms for its epoch.

## 67 MiB, and two wrong guesses

An idle node may use 64 MiB. The state had been measured at 26, and the node used 67. We blamed the allocator, but
mimalloc gave 66.6, and telling either allocator to give memory back at once gave 65. The memory was in use, or lay
between pieces that were:

- One entry that creates 300 disks touched nearly half of the slot table's pages, and old views keep the old pages.
  Pages of 12 rows instead of 32 copy less.
- Every disk carried room for a history of snapshots, which nearly none has. It is now a pointer.
- The log was bounded by its size on the wire, where a new disk takes about 30 bytes. It is now bounded by an estimate of
  its size in memory.

Together: 56 MiB, of which 15 are the program's shared pages. We also expected the shape of the table to decide how fast
disks are created. Five shapes, from 6 rows to 32, all took 1.1 to 1.3 s for 40,000.

## Smaller things

- Each join worked out the placement anew, which is quadratic in a storm. It is now done when first needed.
- A seat woke for each of a thousand heartbeats a second, and now lets them gather for up to 20 ms. We expected a clear
  gain and cannot show one: 4.1 and 8.0% of a core before, 4.4 to 4.6% after.
- On the overloaded machine `paddock wait` did not return for five minutes. It needs one moment at which no gateway owes any node a
  hint, and with 38,000 links there was none. It has not recurred since barely overdue writes stopped counting.

## What came next

Two things were left unexplained, and some goals missed. [The next entry](stalls-at-scale.md) takes them up, and changes
the gaps between epochs and the table's pages again.

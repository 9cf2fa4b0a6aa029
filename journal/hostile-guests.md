# Hostile guests

**Question.** What can root in one VM do to the other disks of its gateway, and how can it get past its own limits?

## What was wrong

A guest queued flushes whose indirect tables had 65,535 descriptors. The gateway followed each chain three times, for
64 requests in each turn of its loop, and charged no limit. A neighbour on the same worker went from a median write of 0.29 ms
to 1,423 ms. After the change the median stays under 0.5 ms.

Reading the rest of the path with the same question found seven more ways.

| A guest or an NBD client could | Now |
| --- | --- |
| send flushes and invalid requests at any rate | They have a token bucket of their own, at the disk's rate of operations. |
| discard 4 GiB, which is 1,024 writes on each of three nodes, for the price of one operation | A request without data pays one operation for each object. |
| get a new burst by reconnecting | The gateway keeps a closed disk's buckets until they are full again. |
| start everything that waited for the limit, by opening and closing a second connection | Closing starts waiting requests only if the closing client has some, which the daemon never allows. |
| take 64 shares of each turn with 64 connections | A disk is admitted 256 requests or 4 MiB in a turn. |
| have 32 MiB copied at a stretch, or a million pages logged for a flush during a migration | Large requests go in parts of 2 MiB, and only written pages are logged. |
| fill 256 queues with answers behind one slow request each, to be handed back all at once | A turn hands back 1,024. |

A neighbour's median 4 KiB write, in ms, on the same worker of a three-node cluster in memory. One run of 2.5 s each, on a
machine so busy that the tails say little. No limits were set.

| The other disk | Before | After |
| --- | --- | --- |
| is idle | 0.31 | 0.36 |
| floods flushes on 60 NBD connections | 10.2 | 0.27 |
| floods reads of no length on 60 connections | 16.1 | 0.31 |
| floods flushes of 1,024 descriptors on 256 queues | 15.2 | 0.29 |
| floods reads of 1,022 single bytes on 256 queues | 3.2 | 0.52 |
| floods block status, 4 GiB discards, 32 MiB reads or writes, or one hot block | 0.21 to 0.44 | 0.24 to 0.39 |

The last row was a wrong guess: the scheduler already made those give way.

## Choices

**The bound on a chain** is the queue's size, or 128 if that is more. The offered 126 segments alone would refuse what the
specification allows a driver that did not negotiate them. The queue's size alone would refuse Linux on a small queue.
Each descriptor is charged as 256 bytes of memory and of the turn, so that long chains within the bound cost their owner.

**A broken chain stops its queue, and no longer the connection.** QEMU reconnects every second and offers the same queue
again, so hanging up would let a guest make the cluster order an attach and a detach every second for ever.

**Flushes do not share the bucket of reads and writes.** A database flushes after most writes, and would get half of the
rate that its operator set, for requests that do no I/O.

**A discard pays by the object, not by the byte.** It moves no data, and the nodes' work is one record for each object.
The price: discarding a whole TiB takes 87 s at a limit of 3,000 operations a second.

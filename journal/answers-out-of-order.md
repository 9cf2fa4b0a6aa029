# Answering a virtqueue out of order

**The problem.** A queue answered in order, so that [its used index was the record](vhost-user.md#reconnection-without-a-record) of what a successor must repeat.
A read therefore waited behind every earlier write, and behind any request to a stalled slot.

## Where the record could lie

| Option | Verdict |
| --- | --- |
| vhost-user's shared record of requests in flight | Not built. QEMU keeps it across a reconnection, but not across a migration or a save. A stop would have to wait for every request, even one to a stalled slot. |
| A list in the elements of the used ring that the guest does not heed yet | Built, in "Answer a virtqueue out of order" (53ac2b42), and removed. |
| **Trading places in the available ring** | Chosen. |

**The list needed one bit to say that it exists,** since an earlier release leaves stale heads in those elements. We took one of the ring's flags, which the notes' own table showed as free.
That byte is the flag of a guest whose migration has lost reads. The gateway refused such guests, and the benchmark hung in some runs and not in others. The ring's own tests could not see that.
No other bit is free: the keeper overwrites the whole byte, and 256 queues need the whole of the other. Marking each element fails for the last unfinished request, whose element must be final before the index moves.

**A trade needs no such bit.** The request that is answered early changes places with the oldest one, so the available ring after the used index still is what is unfinished.
Restarts, stops, migrations and hand-overs stay as they were. A kill between the two stores is mended from a description in the used ring's next element. Release 0.3.0 would not mend it, so trades wait for format 4.

The price is that the device writes a ring which the specification gives to the driver. A driver would be harmed only if it skipped a store because of a private copy of what it had written there a whole lap before.
We know of none, and have run only Linux and libblkio's driver. The device offers no IOMMU, so the ring is writable. Firmware's ring has no room for notes, and stays in order.

## What it gains

With 70% reads at depth 8 on each of eight disks, on six files of a disk that flushes, in seven pairs of runs in one cluster on a busy machine:
the rate was 1.27 (0.89-1.59) times that in order, the median 0.75 (0.60-1.07), and the CPU for an operation 0.97 (0.87-1.03).

It has a price where all requests are alike. On an idle machine with loop devices, one disk at depth 128 kept 0.98 of its rate. A write took 1.13 (0.90-1.17) times the CPU, and a read 1.04 (1.01-1.16).
We suspect that answers which come one by one make smaller batches, and did not trace it.

# Guests that reconnect, in the simulator

**The problem.** A test from outside showed two wrong answers that a million seeds had missed. A host that had been fenced by `take-over` overwrote
acknowledged data once its gateway restarted, and `roll-back` succeeded under a running guest while its gateway was down. The simulator could not
see either. Its guests ended with their gateway, and its checker took every open for a new guest, which may rightly find any newer data.

## Options

| Option | Verdict |
| --- | --- |
| Make the first load's guests reconnect. | Its histories are kept by disk id and audited against the stores, so its disks are never rolled back, and a name that is reused starts afresh. Those are the cases that matter. |
| Make the snapshot load's clients reconnect. | Its model says what a disk may hold, and has no notion of whose guest is asking. |
| **A load of its own, checked by name.** | Chosen. It runs beside the other two, under the same faults, and reuses the history of a sector. |

A guest is identified by the log position at which its first open was answered. The checker knows nothing else of how the cluster keeps guests apart, so
the same checker ran against the code from before [ownership](ownership.md) and after.

## On the old code

At 06a3591, the seeds below 2,000 that draw this load are 1,007, and 195 of them failed. The load then had no evictions, readmissions or broken connections.

| Finding | Seeds | The first |
| --- | --- | --- |
| A write was acknowledged after another guest had opened the disk. | 54 | 4, 29, 36, 41 |
| A guest read a later guest's write. | 49 | 75, 81, 90 |
| A write was acknowledged after a roll-back or removal. | 53 | 42, 119, 129 |
| A guest read from a disk that had been rolled back or replaced. | 36 | 155, 196, 329 |
| A sector's history was broken in another way. | 3 | 70, 812, 1500 |

In seed 41 the old guest reconnects after take-overs and its write succeeds. In seed 155 the disk is removed without force while the guest is away, and
the guest then reads zeroes from a new disk of that name.

As a control we let guests end with their gateway, and expected no failure. There were 25, all of a client at a migration's destination. A migration
outlived the guest that it was for: another guest got the disk, and the destination then read its data or took the disk from it. That became a requirement
of the new design.

## On the new code

**A new guest at a migration's source changed the disk under the migrated one.** A guest that has switched over may run for long without writing, and
the disk is the source's until it does. The first version let the source host open the disk again after its clients had closed. With that refused, 5 of 1,963 seeds still failed:
the source's claim can outlast its guest, because the guest ended while its gateway was down or because another client was looking at the disk, and any new client could join that claim.

| Option | Verdict |
| --- | --- |
| Bar the destination when a new client comes to the source. | A mere look at the disk would then fail a running guest. |
| While the destination's claim protects the disk, the source admits only the clients that it had. | We did this first, and those seeds' failures were gone. But it refuses a second client of the running source, although the clients of one host may share a disk. |
| **The same, unless the new client joins one that is connected at the source.** | Chosen. |

What remains is the stated limit that the clients of one host are not told apart. A new guest that is started at the source while another client has the disk
open there, or over TCP from the old guest's address, passes for a client of the migrating guest. The simulator's operator does not do that.

**A take-over left a migration standing.** A later change let a destination's clients go on after a take-over, until another host opens the disk. If the destination had
not opened it yet, the migration then outlived the new owner's arrival, and the destination read that guest's data. One seed in 1,963 showed it. Such a migration now ends too.

**A wrong guess of the checker's.** It first required that a client which has closed is listed nowhere. But a gateway that notices a dead connection only after its
client has reconnected cannot tell that from a client which has lost one of several connections. It rightly goes on waiting, so such clients are left out of that check.

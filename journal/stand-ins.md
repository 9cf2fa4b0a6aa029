**Superseded in part by [stand-ins for every absence](unplanned-stand-ins.md).** A stand-in no longer needs a reservation.

# Stand-ins: one more failure during a wave

## The problem

While a wave was down, its slots had two replicas and no slack. At 600 nodes one more crash stalled 0.73% of the disks until a host returned, and a limping host slowed them all.

## The rule

[The design](../docs/design.md#the-stand-in-rule) states it. A vacant seat had no write that the other two lack, and neither has an empty drive that has just been given that seat. So reads, fills, verifications and the pick among damaged versions need no new case.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| Where is it recorded? | In the slot's row. Computed at each look-up. Or in a table of its own. | A table, and the row stays vacant. Placement and the balancer then go on seeing home drives. A computed one could change beneath acknowledged writes. |
| How does the home drive return? | By one fill, as to a vacant seat. Or in two passes. | Two passes. With B down, one fill's joint quorum needs A from the epoch of its rejoin, before A has logged its boot, has any link, or has compared an object. The price is one more report and epoch. |
| Is it a replica during the levelling? | No, so that the quorum is B and C, as for a vacancy. Or yes. | Yes. The first version said no, and a B that limped would have held up guests for each try of eleven seconds, beside a running A. |
| What if it restarts? | It catches up or verifies. Or it is levelled away. | Levelled away. Either resync would copy the whole slot. It stays an unverified holder until then: as a lost seat, it would make a blackout during a wave need an operator. |
| What if the home drive goes `Out`? | The stand-in resyncs and becomes a holder. Or it is levelled away, and an ordinary move follows. | Levelled away, which needs no new kind of move. Its copy is then a cache for that fill. |
| How is the space given back? | After an offer, like any old copy. Or at once. | At once, if the home drive has just relieved it. An offer compares every run that it has with all three holders, and that fill has already asked it for whatever was damaged. |
| What if a stand-in and one holder are left, and one is unverified? | The operator vouches for both. Or the slot's data counts as lost. | Lost, so its guests are cut off. The stand-in may never have discarded its old copy. |

## Wrong guesses

- **A stand-in may stop at 90% of its drive, as a move does.** In a full cluster a read of an unclean disk then had no second replica for its new stamp. The limit now spares unclean disks.
- **An accepted loss leaves only seats that lead to the target.** It now seats the stand-in, and the balancer did not look at the slot again. That was most of the 20 failures in the first 2,339 seeds.

## Measurements

Each was taken once, with no error and no wrong answer. The first two rows are from `paddock-bench maintenance --loop --disk-size 64M --away 6s`, at half of peak, with the devices in memory.
That machine was busy: its cores waited for their host up to as long as they ran. The other rows are from a debug build on four busy cores, with stores in files.

| Cluster | Operations a second | Longest stall: calm; a wave; with a second failure | `begin` | Copies | Copied for each byte missed | A wave's p99.9 against calm |
| --- | --- | --- | --- | --- | --- | --- |
| 30 nodes, 5 zones, two clusters | 6,600; 5,800 | 65 and 148; 444 and 199; 106 to 428 ms | 0.8 to 1.5 s | 3.0 | 1.03; 1.10 | 11.6; 1.7 |
| 5 nodes | 12,200 | 31; 32; 21 to 93 ms | 1.2 s | 3.0 | 1.06 | 0.8 |
| 5 nodes, all twelve failures | 500 | 15; 14; 7 to 33 ms | 1.0 s | 3.0 | 1.09 | 1.0 |
| 30 nodes, 5 zones | 500 | 15; 118; 30 to 125 for a kill, 330 to 450 ms for a limp | 1.4 s | 3.0 | 1.20 | 6.9 |
| The same | 300 | 15; 112; 56 to 101 for a kill, 41 to 90 ms for a limp | 1.4 s | 3.0 | 0.91 | 7.2 |
| 6 nodes, 3 zones, a failure during the catch-up | 1,000 | 25; 20; 290 to 910 ms | 1.0 s | 2.0 | 1.03 | 0.7 |

At 30 nodes the wave itself misses the aim of 100 ms. How much of that is the machine is not known. A second host that dies adds nothing. One that limped did in one run, when the zone started again. The cause was not found.
Two drives that died 15 s apart needed no operator and lost nothing. Guests waited 1.3 s.

`cargo run --release -p paddock-membership --example wave` plays 50 hosts among 1,000, with 12 drives each and 38,900 stand-ins. Three runs:

| | Entries | Log | Applying all | The longest entry |
| --- | --- | --- | --- | --- |
| `begin` | 18 | 1,047 kB | 265 to 379 ms | 25 to 37 ms |
| The wave returns | 17 | 206 kB | 315 to 358 ms | 36 to 47 ms |
| `end`, with no reboot | 15 | 177 kB | 214 to 291 ms | 33 to 51 ms |

The aims were 20 ms and 300 kB. Most of the log is reports, since each drive lists its slots. One report for each host, which names an epoch and only the exceptions, would shrink that.
Entries of half the work would come near 20 ms. But the leader spaces them by 0.6 s at that size, so `begin` would take about 20 s and not 11.

## Looking for the stalls after `begin` and after the restart

With 30 nodes on three busy cores, in a debug build at 400 operations a second, three waves stalled guests for 89 to 234 ms. In a profile of one, both stalls lay where the cluster had all three cores full.
That lasted 0.3 s after `begin` and 0.6 s after the restart, and was spread over all the nodes' control, liveness, main and drive threads, with no hot function. Ten nodes stalled for 40 ms, against 31 when calm.
This does not explain the stalls on 32 idle cores, which the next section takes up. These guesses found nothing on three:

- **A long turn of a drive's thread.** No phase of one took over 6 ms of processor time.
- **A wait in the kernel,** as for a growing table of descriptors. Outside its poll, no gateway's thread slept for over 12 ms. Drives' threads did four times, on a lock, for up to 33 ms.
- **The benchmark's own `fork` holds up its guests.** It starts nodes without one.

## Writes made the first pass break its pace

A drive held each write to an object that its fill had not compared, and fetched that object's overwritten blocks at once, outside the pace. Busy guests soon write to every object.
So six drives fetched about 430 MiB, nearly all in 0.6 to 0.9 s, and guests waited for their sources. A catch-up, by which drives returned before stand-ins, holds no write.

A drive now refuses such a write in the first pass, when no quorum needs it, and the second pass fetches it. Storing it uncompared was not tried, since the fill may still lower that object.
A drive that is low on space holds it as before, so that the gateway learns whether it fits.

The figures are from `paddock-bench maintenance --failures --losses-apart 0s --loop --drive-size 2G --disk-size 64M --away 6s --rate 19000`, on 32 idle cores, three runs each in turn, with no error.
Both rows are of the commit "Log what slow requests wait for, with two switches to compare", with its logging and without LTO. The first held run had a busier host than the other five.

| Such writes are | Longest stall, ms | Longest answer, ms | p99.9, ms | Until all are `Up`, s | Copied for each byte missed |
| --- | --- | --- | --- | --- | --- |
| held | 308; 152; 209 | 137; 100; 68 | 259; 125; 140 | 1.4; 1.2; 1.2 | 1.01 to 1.04 |
| refused | 116; 92; 81 | 77; 83; 64 | 77; 48; 37 | 3.1; 2.1; 2.1 | 1.01 to 1.02 |

Calm runs stalled for 12 to 22 ms. A stall counts from when a request was due, so it includes the backlog of a busy disk. The change mostly removes that backlog.

[The other causes](wave-stalls.md) were found later.

These guesses were wrong:

- **The limit on hastened heartbeats.** At the restart only the returning drives waited long for one, and no quorum needs them. The others held a guest's request for at most 18 ms.
  The limit does show elsewhere: in the simulator, the first requests of 32 new workers waited up to 152 ms, probably for that reason.
- **Late epochs, or many.** There were 7 to 11, and all but one reached every process within 11 ms. That one took 24.
- **Some other wait of the protocol,** for a record, a hedge or a stand-in's copy. In the simulator no request of such a wave took over 2 ms. Real processes at 1,500 operations a second logged no wait over 13 ms after the restart.

The story of the pace at first passed without the change too, because its old copy had only one block.

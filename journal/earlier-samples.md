**Superseded by [the simulator's page](../docs/simulator.md).** That page has the latest sample.

# The simulator's earlier samples

*Moved here from [the simulator's page](simulator-in-detail.md#a-million-seeds), which keeps the latest sample. The words are those of the time.*

## Samples with independent features

Each row is a new sample, run on separate machines after the fixes for the row above. [Seeds that nobody had run](fresh-seeds.md#the-million-at-e98529f) lists the failures.

| Commit | First seed | Seeds | Failed | Of those |
| --- | --- | --- | --- | --- |
| 196b06c | various | 80,000 | 10 | |
| 7ef3d14 | various | 210,000 | 18 | |
| e98529f | 100,000,000 | 1,000,000 | 47 | 9 stale reads, 2 with too few copies, 3 ownership checks, 9 needless errors, 24 waits and stalls. |
| dff9497 | 200,000,000 | 300,000 | 13 | 2 stale reads, 1 ownership check, 1 needless error, 1 needless rebuild, 8 waits and stalls. |
| 10b6bd8 | 400,000,000 | 300,000 | 21 | 1 stale read that the checker had matched with the wrong write, 4 needless errors, 16 waits and stalls. |
| c862b4e | 500,000,000 | 1,000,000 | 8 | **No wrong answer.** 1 unexplained `EIO`, 6 waits for a paused node, 1 stall. |

## Samples in which a seed's number chose its features

The tables below are from commits in which a seed's number chose its features: snapshots from 1,000,000,000 up, limits too from
2,000,000,000, small stores too from 3,000,000,000, and only streams from 4,000,000,000.

Each row is a new sample. [Seeds that nobody had run](fresh-seeds.md) has each failure.

| Commit | In each range, from | Seeds | Failed | Causes |
| --- | --- | --- | --- | --- |
| 961dbc7 | 1,000,000 on; plain 5,000,000 | 1,200,000 | 8 | A wrong answer, a needless error, five stalls, and rot beyond the stated limits. |
| just before c9bf9d8 | 2,000,000 on; plain 7,000,000 | 749,500 | 3 | A wrong answer, from a disk that was put back. Two were only slow. |
| 15598d6 | 3,000,000 on; plain 8,000,000; streams 1,000,000 on | 753,200 | 4 | A needless error and two stalls. One was only slow. |
| just before 844ad38 | 4,000,000 on; plain 9,000,000; streams 2,000,000 on | 22,500 | 1 | It was only slow. |
| ff28551 | 5,000,000 on; plain 10,000,000 | 446,500 | 3 | A stall in a full cluster after an accepted loss, which is not fixed. Two were only slow. |

Before that, the same seeds were run until none failed: 0 to 999,999, the first 100,000 with snapshots, the first 20,000 with
limits, and the first 30,000 with full stores.

| Commit | Seeds | Failed | Causes |
| --- | --- | --- | --- |
| 24efe05 | 1,100,000 | 133 | See the [simulator's](simulator.md), the [group layer's](group-layer.md) and the [merge's](merge.md) journals. |
| 0633c14 | 1,100,000 | 25 | Two histories, two seats, folds that met a lost block, and wrong checks. |
| 2deb0db | 620,000 | 39 | Mostly the first moments of a cluster. In 13 the founder lost the only copy of the log, which is now a stated limit. |
| 7ba35a2 | 1,150,000 | 16 | Stalls: a disk that nobody adopted, and repairs of damage. |
| 91157f0 | 1,150,000 | 3 | Stalls after a second loss. |
| 2588c80 | 1,150,000 | 0 | |

The last line is no fresh sample: so little changed after 91157f0 that nearly every seed meant the same run. Some failures were the checks' own; those pages list each that was replaced.

On 2588c80 the million covered 3,993 simulated hours: 60,199,011 reads, 39,080,409 writes, 6,870,141 zeroings, 6,953,757 block statuses,
4,522,692 failed as fenced, 289,256 failed as full, 12,499 failed as damaged, 7,667,508 opens, 1,979,781 sweeps, 18,195,656
epochs, 6,173,542 returns, 1,669,783 departures, 205,956 expiries, 3,747,839 moves opened, 3,096,460 handovers, 1,766,777
handover batches, 2,526,746 slots rebuilt, 4,978,785 seat changes, 17,929,147,663 messages, 15,044,643 stale requests,
214,596,111 copies audited, 758,572 hung holder trials, 82,916 full store trials, 299 stalls for room, 18,318 stalls for
vouching, 20,798 stalls for loss, 3,241 late rollbacks.

Its faults: 356,812,980 message lost, 367,332,925 message delayed, 365,016,679 message duplicated, 1,677,152,414 message
reordered, 813,668 link reset, 1,140,843 slow links, 19,975,248 held traffic, 796,723 partition, 1,947,420 one way partition,
632,449 false departure, 620,346 pause, 1,138,106 starved thread, 1,586,178 hung disk, 225,939 clock skew, 623,195 goodbye,
1,177,764 kill, 783,123 power loss, 219,715 zone reboot, 215,342 cold start, 265,987 failed sync, 518,947 bit rot, 32,109
shared rot, 83,483 small stores, 617,086 wipe, 256,241 rollback, 633,026 old seat disk, 259,674 second loss, 82,720
destruction, 1,516,111 gateway crash, 3,819,990 takeover, 5,088,463 stranded write, 215,494 join storm, 225,107 removal,
3,314,069 reshaping, 139,043 disk removal.

The 100,000 took 1,179,747 snapshots, made 71,791 clones, rolled back 67,826 times, ended 670,926 folds and flattenings,
claimed 57,750 migrations, and attached, detached or freed a disk 425,821 times.

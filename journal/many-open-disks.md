# Many open disks

*10 January 2027. All figures are from four cores of a machine that others kept busy, in the profile `trial`. Each is one run unless it says otherwise.*

## After a rejoin

Two of six nodes freeze for a little over a lease, and rejoin. They have missed nothing. 1,000 disks on eight gateways have had 48 scattered writes each, and 32 other guests read.
Those guests waited for 15 to 21 s after the rejoins on an idle machine, and for 36 s on ours. Both drives' threads spent that time on admitting the same held reads again and again.

The limit is one record of the boot, one entry that logs it, a gateway's retry of 25 ms, one comparison and one read. That is about 35 ms on drives of 2 ms.

| Option | Verdict |
| --- | --- |
| Index the held requests by what they wait for. | Built. It ends the square, for views, heartbeats and records too. Only an epoch or a rejoin has all tried again, and that answers nearly all. |
| Make the checks background work, with a window of 16 reads for all of a worker's disks. | Built. A read leaves the window after 250 ms, or one stalled slot would stop all checks. |
| Resync the guests' objects first and by age, and give background requests two of the eight places. | Built. A gateway of 0.4.0 still sends its checks as a guest's, and a guest then waits for those that came before it. |
| Refuse background reads until the slot has caught up. | Not built. A seal, a detachment and a succession wait for the check, and would then wait for hours of catching up. |
| Sweep on a timer, so that a quiet gateway has less to check. | Not built. Sweeps come only with answers so that a blackout does not count. That is a rule, and the checks no longer harm anybody. |
| Deposit the watermarks, and check nothing. | Not built. A drive that is behind loses all its seats, where a check fails only the lost blocks. |

| Longest wait after the rejoins, s | Before | After |
| --- | --- | --- |
| 1,000 disks, drives in memory | 36 | 0.04 |
| 1,000 disks, drives of 2 ms | | 0.04 |
| 10,000 disks with 16 writes each, in memory | | 0.31 |

We did not time the three changes apart. The stories count the first and the other two separately.

### Why a later check is safe

No rule has changed, so the model has not. The same batches are checked, by the same reads, and the same events wait for that. A write that both drives have lost could be read as older data in four ways.

| Who reads | What prevents it, however long the check takes |
| --- | --- |
| A guest of this gateway | Every read goes by the floors in memory, checked or not. |
| Another host, after a seal, a detachment or a succession | Each waits for the check. Such a disk does not wait for its turn, and its reads have a guest's class if a guest waits. |
| Another host, after this gateway has lost the disk | The gateway logs the watermarks of every batch whose check has not ended. |
| Another host, after this gateway has died | The deposit counts. It is withdrawn only once the check has ended. |

The first row needs the floors to outlast the delay, and the last needs a deposit. [Neither always held](bugs/floors-forgotten-before-their-check.md), even without a delay. Both do now.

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
| 10,000 disks, in memory | | 0.31, and 0.66 while profiled |
| the same, with the changes further down | | 0.29, and 0.43 while profiled |
| the same, on drives of 2 ms | | 0.59 |

We did not time the three changes apart. The stories count the first and the other two separately. The 10,000 disks had 16 writes each in the first run, and 8 in the others.

### Why a later check is safe

No rule has changed, so the model has not. The same batches are checked, by the same reads, and the same events wait for that. A write that both drives have lost could be read as older data in four ways.

| Who reads | What prevents it, however long the check takes |
| --- | --- |
| A guest of this gateway | Every read goes by the floors in memory, checked or not. |
| Another host, after a seal, a detachment or a succession | Each waits for the check. Such a disk does not wait for its turn, and its reads have a guest's class if a guest waits. |
| Another host, after this gateway has lost the disk | The gateway logs the watermarks of every batch whose check has not ended. |
| Another host, after this gateway has died | The deposit counts. It is withdrawn only once the check has ended. |

The first row needs the floors to outlast the delay, and the last needs a deposit. [Neither always held](bugs/floors-forgotten-before-their-check.md), even without a delay. Both do now.

## Thousands of disks at once

12,000 written disks open, close, or lose their gateways. 128 guests make 1,000 checked requests a second on two of the gateways, which share one core with the load. All other processes share three.
So the waits mostly show who gets a core. We went by processor time instead: `perf` read each thread's clock at every `epoll_wait`, and a *turn* is the time between two of those.

The limit for a drive is no work at all, unless hints are lost. A gateway must look at each of its own disks about five times, and the voters must apply three events for each. That applying was 4% of the control threads' time.

| Thread | What grew | Cure |
| --- | --- | --- |
| drive | Each entry's changed disks, for the reclaim. | Beyond 256 it searches its own slots, in slices. |
| drive | The slots of every disk with lost hints, in one turn. | Slices of 256 slots, with the gateways in turn. |
| drive | At each rejoin, all disks of all gateways that are gone. After a blackout those may be all disks. | Beyond 1,024 it goes by its own slots. |
| drive | All logged floors, whenever one was added. | Only the disks whose floors have changed. |
| drive | Setting the tasks of all its slots at its own rejoin. | Slices. Every slot is behind at once, so no answer depends on them. |
| drive, worker | Freeing the last copy of an old view. | The control thread keeps each view until nobody else has it. |
| worker | Five look-ups by name for each of its open disks, at each view. | Only the disks and names that the view has changed. Debug builds check that against the whole search. |
| worker | A review of every disk that is opening or closing, at each view. A search of all disks for each heartbeat that was heard. | One pass over those disks, in slices of 32. |
| worker | All clients that have hung up, in one turn. | The hang-up is noted at once, but only 16 such sockets are read in a turn. |
| worker | All drives that it knows, for each disk that closes. | Only those that have hints. |
| main, worker | Every key of a process that has ended, five times a second until the log shows that. | The gap doubles up to 4 s. |
| control | All of a gateway's open proposals, repeated every 150 to 600 ms. | 64, and one more for each that has been ordered. |

The changes were timed together, in three builds. Each figure is from one thread's kind, which only some of them concern.

| ms | Measure | Before | After |
| --- | --- | --- | --- |
| 18 of 20 gateways die | a drive's longest turn | 61 | 3.6 |
| | the longest wait | 424 | 32 |
| then a node restarts | a drive's longest turn | 71 | 12 |
| | the longest wait | 350 | 108 |
| 40 gateways open 300 disks each | a worker's longest turn | 3.2 | 2.3; 4.6 |
| | the longest wait | 304 | 244; 128 |
| their clients are killed | a worker's time; the main thread's | 587; 328 | 289; 22, and 318; 24 |
| | a worker's longest turn; a drive's | 10; 9.9 | 5.1; 2.4, and 6.3; 2.3 |
| | the longest wait | 578 | 382; 297 |
| 3 gateways open 4,000 disks each | a worker's longest turn | 44 | 20; 27 |
| | the longest wait | 3,540 | 816; 850 |
| those close | a worker's longest turn | 234 | 189 without the limit of 16, and 20 with it |
| | the longest wait | 3,036 | 2,523 without, and 516 with it |

No answer was wrong in any run.

### What it costs

- Closes that are spread over turns reach the log in more entries: 161 in place of 60. That doubled the control threads' time in the last case.
- If a voter dies with 1,000 of one process's proposals, they take five retries to repeat, and not one.
- An old view is freed at the control thread's next turn, and not at once.

### Wrong guesses

- We expected the drives to be the cause, as [the run on separate machines](where-the-time-goes.md#what-stands-in-the-way) had suggested. A plain close cost a drive 4 ms at most. Only lost hints cost more.
- We blamed the workers' reviews on the number of views. A whole close had 16 entries. Most reviews came from timers, and from the watch on ended processes.
- We could not show that fewer repeats of proposals save time. The control threads took more of it afterwards, in the same 14 s, but the log also got through 15 entries in place of 3.

## What stands in the way

1. **Cores.** With 10,000 disks, each rejoined drive had a quarter of a core, and the voters' control threads most of the rest. A third of their time in a close went on cutting excerpts. Their longest turns were 100 to 170 ms. We have not run 40,000 disks or more, nor shown 100 ms on any machine.
2. **A drive's own rejoin still has one long turn.** With 35,000 slots that took 45 ms for the fills that return its seats, and 35 ms for the reclaim's search. A fill must be noted before the slot's first request, so slices need a review on demand. The target has 65 slots for each drive.
3. **A drive's longest turn while disks open is still 10 to 18 ms.** We did not find out why.
4. **Some work still grows with the cluster.** We read these, and did not time them:
   - A drive scans the fingerprints of all open moves twice in each epoch. It scans all slots at its rejoin, twice in each cycle of anti-entropy, and when it goes by its own slots for lost hints. It reads all listed damage at each view.
   - A node's worker that has transfers goes through each entry's changed disks.
5. **Some grows with a worker's own disks.** It looks at all their floors at each epoch and each sweep, and at all its clients for each disk that is sealed.

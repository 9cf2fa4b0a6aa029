# The outside checks of pools, kept sessions, revert checks and the shorter paths

This repeats [the outside check](checks-of-format-4.md), by a reviewer who wrote none of the code. **No read was wrong, no acknowledged write was lost, and no copy was found outside its pool,** in 353 runs with 6,028,077 requests.
It found no new fault. The builds were optimised without fat LTO, on a machine whose load was 30 to 330 on 32 cores, so no time here is a benchmark.

| Commit | Mode | Runs | Held | Requests | Reads checked |
| --- | --- | --- | --- | --- | --- |
| A build from before these changes, to port the check | plain | 53 | 43 | 571,486 | not counted |
| A development build with pools, to try the new scenarios | plain | 13 | 9 | 158,277 | 70,260 |
| 5277ed22, with kept sessions and the gateway's shorter path | plain | 39 | 32 | 858,513 | 393,392 |
| 5277ed22 | power | 22 | 15 | 339,281 | 149,358 |
| 67ce0781, with the drive's shorter path | plain | 15 | 15 | 338,433 | 147,850 |
| 67ce0781 | power | 4 | 4 | 143,987 | 62,823 |
| **edac0493**, with the thinner waves of large clusters | plain, all scenarios | 72 | 70 | 1,093,555 | 489,350 |
| **edac0493** | power, all scenarios | 27 | 25 | 573,712 | 262,288 |
| edac0493 | plain, single scenarios | 11 | 11 | 149,438 | 63,590 |
| **edac0493** | plain and power with a second seed, all but the two of sixty nodes | 97 | 93 | 1,801,395 | 742,328 |

Runs that were stopped for a newer build are not counted. No later commit was checked.

## The new scenarios

There are nineteen. Each mechanism has one with no other fault, and one among random faults. Most also run with every kill as a loss of power.

| Mechanism | What is done | What must hold beside the history |
| --- | --- | --- |
| Successions | A gateway is replaced under load. Its old process, its new one or both are killed at a random moment, or a node is. It is also replaced after a zone has missed writes, and after two drives have lost some unnoticed. | An undisturbed one keeps the generation and the connection. `wait` still means three copies, and a lost block gives `EIO`. |
| Two deaths | A host or a zone dies, and another host one to six seconds later. | From four seconds on, no request takes 2.5 s. |
| Full stand-ins | Five nodes are filled to 84%. One dies, the guests overwrite everything, and a second goes. | A stand-in reaches 88% and never passes 95%. No overwrite fails beside the first death. |
| No voters | All voters of twenty nodes are killed, paused, cut off or parted for over three leases. A succession is tried meanwhile. | Each object with two replicas is served. That now holds on three connections too: one run had 132 hang-ups, which [used to stall](checks-of-grantors-and-stand-ins.md#what-the-product-broke). |
| Revert checks | Links are reset, and nodes pause, beside an old or empty drive. | A node that reaches no grantor serves an old link, and no new one. A paused zone delays no new link by 2 s. |
| Pools | A pool dies, fills or reboots in waves. Clones cross pools, and are flattened amid faults. | Each copy lies in the pool of its disk or of an origin. The other pool's requests take under 2.5 s, and get no `ENOSPC`. A flattened clone is read while its origin's pool is dead. |

Three of the new tests were seen to fail. The development build still began a generation at each succession, and was caught eight times in eight. A count of three copies named the stale one on a node that had been dead.
The test of pools named the copies on a node that it had been told was in the other pool.

## What the product broke

| Promise | Runs | What happened |
| --- | --- | --- |
| V17 | each with 64 connections | The gateway hung up on connections that overwrote each other, [as documented](../docs/nbd.md#restarts-and-lost-connections). |
| V6, V7, V23, V29 | five power runs | One drive was old or empty, and another node lost power within two seconds. The slot needed `accept-loss`, and guests got `EIO` or stayed refused. That is V6's exception. No read before or after was wrong. |
| V23 | one of those | A snapshot whose command had been accepted was gone after `accept-loss`. It was pending from the stall until that command, which drops pending snapshots, and had never been read. The last check could only infer that. |

## What the check itself got wrong

No limit or seed has changed, and neither has the checker of histories, which still catches its 27 planted faults. The last port was lost, so its changes were made again.

- **Counting copies** took longer than the faults, since `inspect` opens every store for each block. Running four at once ended four runs early: it locks a store. A slip in the next attempt ended seven.
  The check now asks an object's known holders first, and all nodes if those lack a copy. With pools it begins by asking all.
- **Upgrades** ended early six times, until the check trusted a gateway for a project and opened a restored backup of 0.3.0, as the changelog says.
- **After a forced quorum** the check's own process was refused new names, as [it must be](../docs/ownership.md#after-a-forced-quorum), in four runs. It now connects from a new process.
  A fifth run's new process was refused too. It had started within 0.3 s of the node whose gateway it used, and a gateway dates a forced quorum when it first looks, every 200 ms. We infer that the process was older than that. A refused process is now replaced.
- **A predecessor's orderly end** was taken for a crash once.
- **Two old drives** showed as `DRIVES_UNVERIFIED`, and reads rightly waited. The scenario knew only `DATA_LOST` as a sign that its loss was noticed, and now knows both.
- **The new scenario of floors** waited for reads of lost blocks while the third replica was dead, and those rightly wait for it. Its mend passed four times while testing nothing: a succession before the loss takes a second there, so the loss was always noticed.
  Few requests gave that away. It now replaces the gateways only after the loss, and three runs had 38 to 63 blocks that failed as they must.
- Two runs of sixty nodes were ended by hand, since they crowded the machine. Both held on edac0493.

## The commands of 0.3.0

None of its 736 commands and flags has left the help. Of 117 commands from an earlier manual, one fails with today's program and cluster: `disk export --quick`, which the changelog names.
The API's `BusyDisk` keeps its fields, but its schema is now an `allOf`. The old program did the same against today's cluster as against its own.

## Not reached

The check has no client on vhost-user-blk or a mapped device, so it misses the reads that go to a virtqueue piece by piece. It has no mirror, no lying gateway and no real power cut.
It cannot revert a process's memory, so it shows that a new link waits for the grantors, and not that they catch a revert. Its clusters have at most 66 nodes, and do not use the rules of large ones.
No loss of writes fell between a predecessor's last write and its succession.

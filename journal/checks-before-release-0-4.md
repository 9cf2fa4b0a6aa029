# The outside checks before release 0.4.0

This repeats [the outside check](checks-of-format-4.md), by a reviewer who wrote none of the code. It adds vhost-user-blk, backups and mirrors to what the check reaches.
**None of 2,334,511 reads was wrong, and no acknowledged write was lost,** in 206 runs with 5,194,097 requests. 195 runs held. Of the other eleven, five met known issues, three met the check's own faults, and [three are not fully explained](#three-runs-with-mirrors).

The builds were optimised without LTO, on a machine whose load was 100 to 260 on 32 cores, so no time here is a benchmark.

| Commit | Mode | Runs | Held | Requests | Over vhost-user-blk | Reads checked |
| --- | --- | --- | --- | --- | --- | --- |
| 72b8e10f | plain, all scenarios | 76 | 73 | 1,382,345 | 294,757 | 630,615 |
| 72b8e10f | power, all scenarios | 23 | 22 | 635,908 | 111,841 | 249,418 |
| 72b8e10f | plain, further seeds of new scenarios | 36 | 35 | 1,273,950 | 538,246 | 580,385 |
| 72b8e10f | power, the same | 27 | 24 | 821,384 | 319,624 | 393,683 |
| 32c39508, with outranked writes and the mirrors' fixes | plain, 36 of the scenarios | 36 | 35 | 824,341 | 98,441 | 366,121 |
| 32c39508 | power, 8 of them | 8 | 6 | 256,169 | 16,630 | 114,289 |

The table leaves out some forty trial runs from the porting of the check, whose failures are described below too. It also leaves out the runs that were under way when two batches were stopped for lack of processor time.

## After the last fix

The whole check then ran twice more, beside builds and seeds at a low priority. Commit 4584a5f9 has the release's code. No read was wrong, and no acknowledged write was lost.

| Commit | Runs | Held | Requests | Over vhost-user-blk | Reads checked |
| --- | --- | --- | --- | --- | --- |
| a5422b00 | 99 | 96 | 1,992,366 | 410,842 | 897,413 |
| **4584a5f9** | 99 | 97 | 2,146,603 | 454,050 | 979,730 |

- Both broke V17 with 64 connections, which is a known issue.
- At 4584a5f9, one power run with old drives needed `force-quorum` and `accept-loss`, and a write got `EIO`. That is V6's exception.
- At a5422b00, four processes of two runs ended by SIGHUP in the same second (V30). Each had been paused by the check, and the shell that had started the check ended in that second.
  A paused `sleep` got the same signal in the same situation, and a running one did not. The second check ran in a session of its own.

At 4584a5f9, all 139 ported cases of earlier bugs behaved. `cargo xtask upgrade-from` passed with a build of 5d420f22. Its longest stall was 38 ms, or 130 ms with the old gateways' restarts.

## An earlier run, which had no record

The previous port of the check ran once more at 24dffd98, without its two scenarios of sixty nodes. 92 of 97 runs held, with no wrong read and no lost write in 1.6 million requests.
Three failures were known issues. In one, `stale_epochs` took a refusal for a list of nodes, which was the check's own slip. In one, a guest stayed refused after a take-over (V23), which [is traced below](#the-guest-that-stayed-refused).
These figures are from that run's summary. Its records are gone.

## The new scenarios

The last port was lost again, so this one was made anew from the check of 0.3.0. It has 76 scenarios, and 23 of them run a second time with every kill as a loss of power.

| Subject | What is done | What must hold beside the history |
| --- | --- | --- |
| vhost-user-blk | Seven earlier scenarios run with guests on one to four virtqueues, with and without event indices. The guest is written from the specifications. It reconnects, sometimes drops its socket, and never repeats a request. | No request is answered twice, or left unanswered. |
| Successions | A gateway is replaced under guests on both transports: alone, beside an operator, and among random faults. Its old process, its new one or both are killed. | An undisturbed one keeps each connection and generation. `wait` still means three copies. |
| Pools | A pool dies for longer than the grace period, or fills. Clones cross pools, and are flattened among faults. | Each copy lies in its disk's pool or an origin's. The other pool's requests take under 2.5 s, and get no `ENOSPC`. |
| Backups | `backup now` and restores run, and are killed, between an operator's roll-backs, renames and migrations. Two runners follow one policy, and are killed and paused among other faults. | A restored point is one moment within its command, or no older than its listed time. A group's points are of one moment. |
| Mirrors | Two clusters fail at random, and their runners are killed and paused. The group moves by plan, is promoted by force, and the old source rejoins. Those commands are killed and repeated. | Each rehearsal and promotion is one moment of three disks, no older than the standby said. One history spans the planned move. The diverged snapshot has every write. |
| Encryption | Drives get new keys among faults. | No copy that is counted lies in the clear. |
| Two deaths, and no voters | As in [the last check](checks-of-pools-and-shorter-paths.md#the-new-scenarios). | The same. |

That check's scenarios of full stand-ins, of revert checks and of floors across a succession were not made again.

## The guest that stayed refused

Twice before, a new guest was refused for 90 s after a take-over, and the disk was attached to the old host again. We had only inferred that the old guest first opened the disk after the take-over.

A new scenario does that on purpose. A guest starts on a host that is cut off, and the disk is taken over. The answer names no barred host, since the disk was free. Once the cut heals, the old guest gets the disk, and a guest on the other host is refused.
The control opens the disk before the cut. Its host is then barred, it is never served again, and the other host gets the disk.

So the product does what [the guide](../docs/ownership.md#when-a-host-dies) says, and the disk has one writer throughout. The check's operator was wrong to expect more.
The check now notes when each handshake ends, and whom each take-over bars. It excuses an old guest only if its host was not barred, and its handshake ended after the take-over. The records of the two earlier runs are gone, so for them this stays an inference.

## What the product broke

| Promise | Runs | What happened |
| --- | --- | --- |
| V17 | both with 64 connections | The gateway hung up on connections that overwrote each other. That is a known issue. |
| V6, V7, V23, V29, V39, V52 | three power runs | One drive was emptied or old, and another node lost power within five seconds before or after. The cluster needed `accept-loss`, in two runs after `force-quorum`. Guests and a snapshot's reader got `EIO`, or stayed refused. That is V6's exception, and no read before or after was wrong. The command also called off a pending snapshot, which no page had said. [The promises](../docs/promises.md#7-a-bad-drive-tells-no-lies) now do. |
| None, **new** | one with two backup runners | `backup list` showed a point as `unreadable` while a runner was deleting it. [That is cured](bugs/list-calls-a-pruned-point-unreadable.md). |

## Three runs with mirrors

Three runs of mirrors among random faults failed within the same minutes, while the machine's load was over 200 and the check had ten runs on ten shared cores. None had a wrong read.

- **In two, the standby had not caught up 90 s after the faults (V149).** Its runner had logged no error. In one it was applying a point that was 110 s old. We first guessed that a killed diff had left a disk unfinished for the grace period, but a runner opens a disk before it marks it.
  The same seeds then ran with a log of the standby's progress, on a load of about 200. A point took up to ten seconds, where the source aims at one a second, and the standby applies every point in turn. It caught up within 50 s each time.
  So we infer a backlog, and no hang. Status showed `MIRROR_LAGGING`, as promised. That the later runs held is no proof.
- **In one, the source's cluster was not whole 90 s after the faults (V23).** All nodes were up, and every disk was served. The gateways kept reporting missed writes, status named one node under `LINKS_SLOW`, and some requests took over four seconds.
  That fits a node that was starved of processor time. The cause is not proven.

## What the check itself got wrong

No limit or seed has changed, and neither has the checker of histories, which still catches its 27 planted faults.

- **Copies.** The check now decrypts each copy itself, with the node's key, and compares it with the digest that `inspect` prints. The last ports searched the possible contents for that digest.
  After a kill, a small write can lie only in the store's ring, between headers. The first two attempts missed such copies, and the third missed one of a disk's first block. That ended eleven runs early.
- **Two replicas away.** A write was acknowledged while two of its slot's first three nodes were stopped (V4). The epochs show that the first had got a stand-in before it stopped, so two replicas did run.
  The scenario now asks for the slot's seats in each turn, and judges that turn's writes by those.
- **A successor whose predecessor was killed** gave up some four seconds later, and the check took that for a crash (V30). It now starts the gateway again, as systemd would.
- **A guest on vhost-user-blk stayed unserved** after its gateway's restart (V23). The gateway's log said that a saved guest had been loaded. The check's guest asked for the disk's size at every reconnection, and a gateway takes that for a new hypervisor, since QEMU asks only at its start.
  The guest now does as QEMU does. Only 18 runs of 72b8e10f, and those of 32c39508, had that guest. We did not find out why the gateway let the earlier guest in at all other reconnections.
- **Both sites of a mirror** have nodes of the same names, so one site's absences were held against the other's writes (V4) in two runs that ended early. Those scenarios no longer judge V4.
- **The recorder leaked** every buffer, through libnbd's `Buffer`, and took up to 2.9 GiB.

Six of the new tests were seen to fail on planted faults: a guest on vhost-user-blk that skips some writes, a restart in place of a succession, a restore of the wrong point, a forced promotion in place of a planned move, a node that is said to be in another pool, and the plain drives of 0.3.0.

## Not reached

[The list](../tools/audit/promise-list.md#what-the-outside-check-reaches) names the promises that the check does not reach. It has no mapped device, no real hypervisor, no lying gateway and no real power cut, and it cannot revert a process's memory.
Its guests on vhost-user-blk migrate with idle queues, and without their memory. Its backups and mirrors use a folder, and not S3. Its clusters have at most 66 nodes.

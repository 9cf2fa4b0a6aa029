**Superseded by [seats](seats.md) and [the rejoin rule](../docs/design.md#the-rejoin-rule).** The rule below waited only on evidence, which [can always be missing](bugs/one-old-drive-gives-a-stale-read.md).

# Old drives: when to wait for one that cannot be checked

*4 January 2027. It changes R10. The stories are in `tools/sim/tests/stories/old_drives`.*

## The problem

Replica C is rebooting. A and B acknowledge a write. The power fails everywhere, A's drive comes back a moment old, and B stays down.
On nine real nodes the guest then read the old data, with no error. The voters had heard A's mark, but they log marks only every 5 s, and
they had all restarted. We had written this down as a limit, and the simulator ended any run that came to it and counted it as a pass.

## Options

| | |
| --- | --- |
| Log the mark with every write | Puts the voters on the data path. |
| After a crash, merge from both other replicas | Safe, but every blackout that kills one node for good would need an operator. |
| Distrust a drive that cannot be checked, if a replica was away | Then A and B are both distrusted, neither is a source, and the slot is lost although both are back. |
| Let a gateway report the rollback to the cluster | One lying host could stall every disk. And a blackout takes the gateway too. |
| Let the gateway remember the stamps of recent writes | Exact, but it costs memory and time for each write while a replica is away. |
| **Make the copy wait for just the replica that shared its writes** | Chosen. An unverified copy is still a source, so A and B verify each other. |
| **Put the mark in each reply, and let the gateway act alone** | Chosen too. It covers a replica that missed a write while it was `Up`. It costs one lookup for each reply. |

C *is known to have missed writes* if it was away, or had restarted and was catching up, in an epoch in which A and B both ran. Nodes that die in one
blackout are reported gone in one epoch, so none of them meets that condition.

## What went wrong on the way

- **A planned shutdown needed an operator.** We stopped nine idle nodes with SIGTERM, and started all but one. The disks stalled for 1 of 6 choices of
  that one when the nodes were stopped together, and for 3 of 6 when they were stopped in turn; after SIGKILL, for none. The last goodbyes find no quorum, so those drives
  cannot be checked, and the first nodes to stop had been away. A goodbye whose mark is already in the log now shows that the node acknowledged nothing since.
  After that none of the 6 stalled when stopped together. Stopped in turn, the same 3 stalled if the nodes had only just started, and none did after 7 idle seconds.
- **So did a blackout during a rebuild.** At first a verifier that was not trusted could not be rebuilt from the copy that waited for it, lest two lost drives
  go unnoticed. The simulator's operator then had to accept a loss in 31 of 500 runs that never had two losses at once. A rebuild keeps what
  the drive has, so the verifier is now rebuilt first and verifies afterwards.
- **That cure went too far.** A verifier that was wiped *after* the writes was rebuilt from the unverified copy too, and then confirmed it: a silent stale read.
  A review found it, because the story of that case had been replaced by one that wipes before the blackout. The state now records a verifier's loss if it is found while the
  other copy is unverified or its node may be down, and only then is the slot lost. Both stories stand, and a third has the wiped verifier return first.
- **Old answers counted.** A read held answers from A and C and waited for B. A merged from B, the gateway lifted its requirement, and
  the read ended with the answers that it already had (1 of 5,000 seeds). Operations now start again at that moment.
- **A voter can remember nothing useful.** If A starts on the old drive, sends heartbeats and crashes before it has returned, the voters have heard a mark of
  it. Only heartbeats of a process that had returned count as a check.
- **That rule was too narrow for a process that dies as it returns.** In seed 40804694 at commit 7ef3d14 a node was killed 2 ms after its return was logged, before
  it had reported a mark of the new epoch. There was no blackout, but its next return counted as unchecked. Its verifier was then rolled back, and the slot was lost
  with two intact drives. The simulator's operator had begun to accept that loss, which hid it. A voter now also remembers a node if it was hearing that very process
  when the return was logged, and the log has no later mark. A voter that had stopped hearing the process earlier still does not count.

## Which voters can vouch for a drive

At first one voter that remembered the node was enough. A review doubted that, and two stories then gave a stale read at the first try. In one, a voter stopped
hearing the node five leases before the write, and outlived the blackout. In the other, the leader had stopped hearing it, and logged its old mark as final when the node died.
The simulator excused both, because it asked only whether some voter had not restarted.

| | |
| --- | --- |
| Compare the voter's mark with the log | It already was. An idle drive's mark does not move, and a leader that is deaf to the node logs none. |
| Require that the voters who remember meet every majority | Sound, because one of them then granted the last lease. But of three voters it needs both others, so a plain restart would go unchecked while any node is away. |
| Require that one voter heard the process until it ended | Sound too. But a host that loses power closes no link, so nobody sees when it ends. |
| **Either of those** | Chosen. The leader logs a mark as final only if it has heard the node within a lease and a half, or until the end. |

A heartbeat that was queued while its voter was paused does not count as recent. The price is that a blackout which spares a minority of the voters now counts as a blackout.
The simulator now records which heartbeats its network delivers, and excuses a stale read only if one from just before the write reached a voter that could still tell.

That rule also replaced the two conditions on a voter that heard a node only up to its return. One of them, that the log has no later mark, caused a needless wait: `CaughtUp`
raises the logged mark before any heartbeat has reported one. The simulator found that as soon as it kept its own record of which copies may be unverified.

### A witness that replied last

The audit's `vhost_migrations_in_a_random_mix` ended with `DATA_LOST` at commit e6a9d88, although only one drive had lost anything. Three of five voters had restarted while a node was down.
They replied first to its next process, just after a firewall rule that reset its links was lifted. The two other voters could not meet every majority, so the node did not wait for them, and rejoined as unchecked.
Its verifier was the drive that had been rolled back. But one voter that heard a process until it ended is enough, and the wait had overlooked that.
A node that is not remembered now waits for every voter that counts as running, even one whose link has closed, for the same two heartbeat intervals at most.
The price is that much delay after a blackout from which a voter does not return. A reply that is later still is not used.

Another run ended in the same way after every voter had restarted, with one node wiped. That is the limit of promise 7 which needs an operator, and the audit's random faults can reach it.

## A verifier that is wiped while the other replica counts as running

The state recorded a verifier's loss only if the other replica's node might be down. But a node counts as running for a lease after it has died, and one that does
run may lose power before its next mark is logged. The wiped verifier was then rebuilt from the old drive, and confirmed it. Promise 7 excepted that, although the
drive could not be checked and the third replica was known to have missed writes. Two stories lost an acknowledged write in this way, with no alarm.

| | |
| --- | --- |
| Record every such loss until the rebuild ends | Every blackout during the rebuild would need an operator, as it did at first (above). |
| Forget the loss when the leader next logs the node's mark | That mark may be from before the loss, and an idle drive has no new one. |
| **Record every such loss, and let the other replica end that by logging its own mark** | Chosen. It proposes `MarkAfterLoss` when it installs the epoch of the loss. The log can then check every write that the two shared. |

It costs one event for each node that shares a slot with the wiped one while a third is away, and nothing on the data path. An operator is needed only if one replica
is away, a second is wiped, and the power fails everywhere before that event is ordered. That is no ordinary blackout.
The simulator's operator accepted 226 losses in 4,000 runs before this change, and 258 in 4,000 other runs after it. Once delayed heartbeats no longer counted (below), it was 353 in 5,000.

## A superseded drive, while another replica is `Out`

R10 empties a drive that is put back after its replacement has been used, because it may hold a dead writer's write that no sweep saw. It did not if another
replica was `Out`. When that one returned, the write reappeared; a story shows it. Simply counting the `Out` replica would have been worse. The runbook for lost data says
to put a replaced drive back, and that drive may have the last copy of a write. But a replacement that was never trusted has taken part in no sweep. So the state
now records the last return under which a node was trusted with each slot, and only a drive that is older than that is emptied.

## A host that is reverted with its memory

Its process keeps its session, so it was never checked, and it kept its vote. A process cannot be copied in the simulator, but a run can be repeated, so
a story takes the process from a second cluster with the same history. The reverted node gave a stale read.

Nothing inside such a host shows the revert, so the evidence must come from outside. Each answer to a heartbeat now says how many heartbeats, and which mark,
the voter has heard from that process. A process that is told more than it remembers stops. To mend it in place we would have had to reset its vote, its store and its
gateway's stamps, and a restart already does all three. Writes after the revert can carry the store past its old mark, so the last heartbeat names a mark that no drive has.
Until that answer comes, only a gateway notices, by a mark that falls.

## In the simulator

Drives now go back to any moment, and a new fault aims at the case above. A run is cut short only when a wrong answer actually comes, on a block that
the rules do not protect. In seeds 200,000 to 207,999, 2,678 rollbacks went unnoticed. 36 runs were cut short, 7,964 passed, and none failed.

At first the simulator asked the cluster which copies were unverified. With the wait removed, the runs that were cut short rose from 4 to 14 in 3,000 seeds, and none
failed. It now keeps its own record of absences and of voters' restarts, and excuses only the lost write. The same mutant fails 11 of seeds 200,000 to 203,999.

### A heartbeat that outlives a blackout

In seed 100613340 at commit e98529f a heartbeat from just before the lost write was delayed by almost two seconds, and reached a voter that had restarted in the blackout.
That voter remembered the node, so the cluster did not wait, as condition 4 of promise 7 says. The simulator allowed for a late heartbeat only if the node's very next
process was the one that returned, and here another had run in between. It now also allows for it when its own network delivered a delayed heartbeat of the serving
process to a voter that was running when the returning process started. The voter's word alone is still not enough.

Seed 310054760 at commit 54b9de7 met another such heartbeat, so we changed the system instead. A voter now remembers a process only after three of its heartbeats have come in order,
over at least one interval, or if it had heard the process when its return was logged. That is no proof: three delayed heartbeats could still do it. An echo of the voter's answer would be one, but
it changes the layout of every heartbeat. From another voter, [one heartbeat can be proof](stalls-after-faults.md#seven-reads-that-never-ended).

### A discard that relied on a stale read

In seed 100187376 at commit e98529f two replicas acknowledged a write over a discarded block, and one of them was rolled back unnoticed. A guest on another host
then discarded the block. A discard first reads the versions, and stores nothing if the block reads as zeroes already. That read met all five conditions of promise 7: it heard
the old drive and the replica that had missed the write. So the discard was acknowledged and stored nothing. The last copy of the write then spread, and undid the discard.

| Option | Verdict |
| --- | --- |
| Add it to the limit of promise 7 | The limit allows a stale read. It would then allow the loss of an acknowledged request, which can be avoided. |
| Skip a discard only when all three replicas have answered | During a reboot wave, every discard of unwritten space in 15% of the slots would store stamps for good. |
| **Skip it unless a replica that answered has yet to merge from both others** | Chosen. A rollback always comes with a return, and a merge from both others undoes it. So stamps are stored needlessly only after two absences overlap, or between a move and the next patrol. |

### A failed write that replaced the last copy

In seed 200265233 at commit dff9497 the cluster did wait: the old drive was unverified, and had no room to merge from its verifier. A later write of the block reached the
verifier alone and failed with `ENOSPC`. A read then heard all three replicas and buried that write under the value on the other two, which was older than the
acknowledged write that the verifier had held. We had already stopped the burial of a *damaged* stamp in that state, and had missed this sibling. Now nothing is buried while
a replica is unverified or a gateway has evidence of a rollback, which is also simpler. The price is that such a read waits for room.

### Four errors that the simulator explained an epoch too late

Seeds 400126440, 400220132, 400257518 and 400297223 at commit 10b6bd8 ended with an `EIO` that no fault explained. We suspected the new rule that buries nothing while a rollback is suspected,
and were wrong. In each, a write that one replica had alone rotted there, and that replica then became a verifier. That [costs the block](#what-80000-fresh-seeds-found), and the check allows the error for that block alone.
But the simulator looked for such blocks before it had updated its own record of who waits for a verifier, so it saw a wait only in the next epoch. By then the merge had copied the damaged stamp, and the write no longer
looked like a lone one. It now also looks when a wait begins. What is excused has not changed, and with that change alone all four seeds pass.

### More returns than the state lists

The state lists a node's last four returns. A gateway that slept through five took the first for sound. It now takes it for a rollback, and so reads from both other replicas until they have merged.

## What 80,000 fresh seeds found

- **A rollback, and rot in the verifier's copy.** The unverified copy merged from its verifier and skipped the damaged stamp there, as a merge does
  with one that a single replica has. A read then heard all three replicas, took the stamp for an unacknowledged write, buried it, and returned the older data.
  But the unverified copy may have been that write's second copy, so it now copies the stamp, as a rebuild does, and the read fails with `EIO`.
  This has a price. A write that really was never acknowledged, and that rots on a verifier, leaves the replicas in exactly the same state, so it now costs its block too.
  We must give a wrong answer in the one case or an error in the other. The simulator accepts the error only after a verifier had such a lone bad block.
- **A read that outlasted its disk.** The read was within the limits of promise 7, but the disk was removed before it ended, and the simulator could no longer
  find which blocks the disk had. It now keeps removed disks for that purpose, unless a gateway's evidence protected them.
- **A dead writer's write rotted on a closed disk.** No rollback was involved. Only a sweep removes such a write, and only an open disk was swept, so the copies
  differed and the node reported damage for ever. A node now adopts an unswept disk whose top layer has reported damage. Sweeping every closed disk would do too,
  but would start a sweep of all of a host's disks whenever that host dies.
- **A move carried off the last copy.** A gateway had seen a rollback, and needed the replica with the last copy. That replica left the slot, and its successor
  said that it had merged from it. The gateway took that for a second copy, and read from the two stale replicas. The successor now inherits the requirement,
  and a merge does not count while either of its two replicas is leaving.
- **A trial that began too soon.** The simulator hangs a replica only when no loss is open. It took a rollback for mended 2 ms after the return, before the gateway
  had installed that epoch and begun, rightly, to wait for both other replicas. The loss now stays open until that gateway has the epoch.

## What 210,000 more seeds found

In two runs (41404560 and 42500431) the copies of a slot differed for ever. An unnoticed rollback had taken one copy of an acknowledged write, and the
other had rotted. Merges skip a damaged stamp that a single replica has, and no sweep was due, because the gateway was alive. A read that heard that
replica failed, and the next could return the older data from the other two.

A replica cannot copy every such stamp: a write that is under way may rot on its first replica, and its gateway may then die, which must not cost the block.
So whoever knows that the write was acknowledged spreads the stamp. The gateway knows for a swept disk, and its read writes the stamp back before it fails.
A replica knows once the generation has drained, and its repair then copies it. The copies still differ while the disk stays in that generation and no read meets the stamp.

## Five failures in a million seeds

Two were faults of the system.

- **A replica came back empty under the same name** (100746518). A gateway had seen a rollback, and needed the replica with the last copy. That replica left
  the slot before anyone had merged from it, and later became the slot's newcomer. Its empty answer ended the wait, and the read was stale. The gateway now
  remembers the tenure in which it needs the replica, and the read keeps waiting. The move has still destroyed the last copy, which is a limit of promise 7,
  so the run is cut short at the next count of copies. One gap remains: a gateway that hears nothing while the replica leaves, returns and leaves again can be
  satisfied by a merge from the second tenure.
- **The order of two returns in one entry mattered** (100594728). A verifier returned without its data, just before the node whose drive could not be checked.
  That node still seemed to be running, so the verifier was rebuilt from it, and an acknowledged write vanished with no alarm. In the other order the slot
  was reported lost. Now it is in both. Across two entries it remained a limit of promise 7, until [it was fixed](#a-verifier-that-is-wiped-while-the-other-replica-counts-as-running).

Three were faults of the simulator's bookkeeping.

- **Two disks used one stamp** (100248427). Disks that are attached in one entry share a generation, and the simulator took the time of one disk's write for
  the other's. The read meets all five conditions: a voter remembered the mark that the drive came back with, the replica with the last copy was away, and another host read.
- **A discard that stored nothing** (100082253). It found the block zeroed by an earlier request, whose version a rollback then took. The check blamed the
  later discard, which had no version to lose. The read meets all five conditions: a blackout, a second replica that missed the write while `Up`, a third
  that was cut off, and another host's gateway.
- **A handover and a return in one entry** (100530649). The newcomer's drive had gone back unnoticed. The simulator looked only at the slots that the node had
  held before that entry, found none, and took the loss for repaired while the node had yet to catch up. The run now passes.

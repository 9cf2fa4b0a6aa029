# Seeds that nobody had run

The simulator was clean on 1,150,000 seeds, but those had been used to find its bugs. So we ran new ones, fixed what they
found, and took new ones again each time. [The table](earlier-samples.md) has the counts.

Of the first 1,200,000, 8 failed. Seven of those were among the 320,000 with snapshots, of which we had run far fewer, so
the later rounds are mostly of that kind. Each fix has a test that failed without it.

## Wrong answers

**A displaced guest came back as a migration's destination (1001034048).** Its gateway was cut off, a caretaker took the
disk, the disk was rolled back, and a migration to that gateway began. Heard one by one, those events fence the guest. Heard
at once, they left it a *visitor*, and its waiting write landed on the new data. The story does it with no rollback, and
there the write replaced another guest's acknowledged one. A displaced guest is now fenced first, as a holder always was.

**A disk that was put back changed a snapshot (2002090312).** A dead writer's write was on one holder. That node was given
an older disk and rebuilt, the sweep heard all three and found nothing, and a snapshot was taken. Then the first disk was
put back. It was rightly distrusted, but a rebuild keeps the higher stamp, so the write spread.

| Option | Verdict |
| --- | --- |
| Sweep again after such a return. | A sweep keeps the highest stamp too, and a sealed layer gets none. |
| Lower the stamps that both sources lack. | It ends "the higher stamp wins", and cannot tell those from writes on their way. |
| Empty every distrusted slot at every return. | A restart in the middle of a rebuild would throw away what had been rebuilt. |
| Empty a disk that has missed a return. | Wrong where the other copies are lost too: that is when an operator puts a disk back. |
| **The same, but only where two others are trusted.** | Chosen, and added to R10. Such a slot is then as after a wipe. A story holds each side. |

The price is that a copy from before a restart now saves no copying, and is no help if a second holder is lost during its rebuild.

**The simulator's own (1001020894).** An acknowledged write was lost. One holder had lost its stamps, and on the other a whole
block had rotted in the last commit, whose seal was not yet durable. That [passes for a torn write](store.md#torn-or-rotten), and
the seats had restarted before logging the mark. The simulator means to leave such rot out, but judged it by one *random* loss of
power, which had kept the seal. It now judges by the one that keeps nothing. The limit is now in the promises.

## Errors that a guest need not have had

- **A migration's destination met a lone write that had rotted (2001045739),** and failed. It may now look beneath it.
- **A flattening's first copy of a block rotted, and hid the base (1003106415).** We had [known of that](full-cluster.md#figures), and
  left it. A damaged block now gives way to the base's, if that has the same stamp.

## Stalls

- **A scrub began again at the first slot each time that it was asked for (2001050128).** The same held after each restart,
  which matters more: a pass takes up to a week, so a node that reboots weekly might never have scrubbed its last slots. A pass now
  goes round from where the last stopped, and after a restart from a random slot.
- **A scrub read tables from the cache (1001137043),** and missed their rot. It now empties the cache first.
- **The steward's plans queued behind its older ones (1001123631),** until nearly all that was ordered was stale. A new plan
  now replaces one that waits. The defaults allow the same at 600 nodes, where plans come every 250 ms and epochs every 360.
- **Each notice of filled slots named all the earlier ones again (3003032304),** so slow ordering made itself slower. In the story the
  log grew by 274 bytes for each move, and now grows by 49.
- **A node with 1,000 open commands loaded snapshots for ever (3001033980).** It never saw them ordered, and sent them again. It now
  takes their outcomes from the snapshot.
- **A node knew no member that was still there (5313435).** The leader now calls on those that are `Out`, one every 2 s.
- **A read that had given up a lone write could use only half of the reserve to bury it (3003054521).** It may now use all.

## Not fixed at the time

**Two holders were wiped, the loss was accepted, and both were full (1005036666, on ff28551).** Other slots had taken their room. They
fetched the slot again each second and never finished rebuilding it, so its reads waited. It was a limit of promise 4 at first, and
[was fixed later](counting-space.md#an-accepted-loss-and-no-room-to-rebuild).

## Slow, and not stuck

Six seeds ran out of the check's time while they were working steadily under the smallest bounds that a seed can draw. We left them
failing at first. Later we replayed each on the commit at which it had failed, and read its requests. One showed a bug.

| Seed | Commit | Why it was slow |
| --- | --- | --- |
| 2005036378 | da74f96 | **The gateway served waiting requests newest first.** Two disks shared links whose window held two blocks. Blocks 553 to 556 of one disk's write were passed over by every later piece, and had not been sent after half a second. |
| 3005011953, 2003083117 | da74f96, 15598d6 | A write of about 40 blocks in slices of one, with one slice under way at a time, each taking about 13 ms. The check allowed 500 ms. The paused node cost only the first slice. |
| 2002109761 | da74f96 | One move at a time, over 300 epochs. Each took about 0.8 s, of which the seed's delay for gathering notices was 0.5 s and its gap between epochs 0.2 s. The check allowed for the steward's pace of 0.1 s only. |
| 1002148783 | before c9bf9d8 | Pages of one block, one at a time, on a device that takes up to 25 ms for each operation: 26 pages a second, for a slot of over 1,000 blocks. |
| 1004000572 | before 844ad38 | The same, with round trips of about 60 ms. |

The bug needs only a full window, which a slow replica gives at the default size too. Waiting requests now go oldest first, and
the story `requests_that_wait_for_room_on_a_link_are_sent_oldest_first` failed before that.

In the other five the check demanded more than the drawn bounds allow. We could have drawn larger bounds, but the small ones are what reaches the
code for paging and waiting. We could have raised the fixed limits, but then every run would be judged less strictly. Instead the fixed limits stay,
and a run may pass them only by the time that its own bounds need for the work, and only while it makes progress:

| Wait | Usual limit | Extension | Fails sooner if |
| --- | --- | --- | --- |
| I/O beside a paused node | Half a lease | To one longest round trip for each round that the slices and windows force. The node heartbeats again meanwhile, so no report of its failure can help. | Any request has sent no new piece for a quarter of a lease. |
| Coming to rest | 60 leases, grace, and the steward's pace | The notice delay and the epoch gap for each batch of handovers, and a round trip for each page. A page that is fetched again does not count, nor does a slot's fourth move. | Ten leases pass with no such handover or page. |

This replaced an exception for writes of over 256 KiB, which were timed a second time and had no limit of their own.

With the new checks patched into those commits, the five seeds pass, and 2005036378 still fails. It passes once the order is fixed from the pause
onwards. To see that nothing was lost, we made a gateway wait three fifths of a lease for a silent replica: of 1,000 seeds with limits, the old check
and the new failed the same 141.

In 1004000572 the newcomer also fetched every block from all three sources, because each answer took longer than the time after which a source
counts as late. That tripled the traffic and did not lengthen the merge, and we have not changed it.

## Three bugs in 210,000 seeds at 7ef3d14

**Voters took turns to miss a node (42506020).** One voter reported a node silent, heard it 13 ms later and renewed its lease. A second
reported it about 65 ms after the first, and the leader added the two reports up, although the lease had never run out. A voter now renews no lease
until every voter has heard its report withdrawn. A fixed wait would be simpler, but would delay I/O after every partition that heals. If some
voter does not answer, the wait ends after half a lease. So the race remains only if a report takes over a quarter of a lease to reach the leader, and its withdrawal goes unconfirmed too.

**A read gave up on data that still existed (41101214, 7409066).** After an accepted loss, two full replicas rebuilt only the stamps, and were trusted before
the third, which had the data. A read did not count an untrusted replica as a copy, and failed. It now waits for that rebuild.

**A gateway minded a rollback that was long repaired (42305721).** It was paused while the cluster noticed the rollback and rebuilt the node. On waking it
found the node trusted, took the rollback for unnoticed, and waited for a hung replica. The state now lists only the returns after which the node was still trusted.

## The million at e98529f

Of seeds 100,000,000 to 100,999,999, 47 failed. A seed means the same run only for the same code, so replay these at e98529f.

| Failure | Seeds | Outcome |
| --- | --- | --- |
| A stale read: a refilled replica ended a gateway's wait. | 100381982, 100746518 | [Fixed](old-drives.md), unless the replica leaves the slot twice while the gateway is cut off. |
| A stale read: a discard relied on a read that promise 7 excepts. | 100187376 | [Fixed later](old-drives.md#a-discard-that-relied-on-a-stale-read). |
| A wiped verifier was rebuilt from the copy that it should have verified. | 100594728 | [Fixed](old-drives.md). |
| The simulator did not match a failure with the rollback that caused it. | 100938891, 100234298, 100248427, 100599823, 100082253, 100613340, 100530649 | [The checks were corrected](old-drives.md). |
| I/O waited for a paused node. | 15 seeds | [The causes of all but one are fixed](hung-replica-trials.md). Most queued behind a request that had to wait. In 100726847 [the check was wrong](wrong-checks.md). |
| A disk moved where nobody had written. | 100669220, 100871195 | [The check was wrong](wrong-checks.md): a write had been sent before the migration was ordered again. |
| A disk was released under a client. | 100351235 | [The check was wrong](wrong-checks.md): that client had been barred. |
| A needless `ENOSPC`: abandoned writes kept their reservations. | 6 seeds | [Fixed](counting-space.md). |
| `EIO` after an accepted loss, with no rot. | 100507663, 100507730, 100763034 | [The check was wrong](wrong-checks.md): a wipe had erased the block's last data. |
| A stall after the faults had stopped. | 9 seeds | [Seven are fixed](stalls-after-faults.md). In two [the simulated operator was wrong](wrong-checks.md). |

## 300,000 seeds at dff9497

Of seeds 200,000,000 to 200,299,999, 13 failed. 200265233 [was a bug, which is fixed](old-drives.md#a-failed-write-that-replaced-the-last-copy). 200170048 was never diagnosed, and the rule for old drives [has been replaced since](bugs/one-old-drive-gives-a-stale-read.md).

| Failure | Seeds |
| --- | --- |
| A stale read, in a run with rollbacks | 200170048, 200265233 |
| A disk moved where nobody had written. | 200042789 ([the check was wrong](wrong-checks.md)) |
| A node came back with all that it had, and was not trusted. | 200147880 ([fixed](stalls-after-faults.md#a-ruined-store-reported-its-loss-twice)) |
| `EIO` that no fault explains | 200205608 ([the check was wrong](wrong-checks.md)) |
| A gateway still minds a rollback after the faults have stopped. | 200285698, 200295033 ([fixed](hung-replica-trials.md)) |
| I/O waited for a paused node. | 200017797, 200134693, 200169990, 200174797, 200188814, 200203479 ([fixed](hung-replica-trials.md)) |

## Doubts about the checks

Reviews that had no part in the changes read the checks that were changed after a seed had failed. All six of the findings that were left open are now closed. Two were faults of the system.

| Doubt | Outcome |
| --- | --- |
| Any voter could waive the check of a drive, and the simulator took its word. | Stories gave stale reads, and [the rule was replaced](old-drives.md#which-voters-can-vouch-for-a-drive). The simulator judges by the heartbeats that it delivered. |
| Condition 3 of promise 7 excepted a verifier that returned wiped while the old drive's node counted as running. | Stories lost a write. [That was avoidable](old-drives.md#a-verifier-that-is-wiped-while-the-other-replica-counts-as-running), and the exception is gone. |
| The simulator took the cluster's word for which copies are unverified. | It keeps its own record, and allows a stall or an operator only for those. A first draft disagreed with the cluster in 40 of 2,514 runs, and a second in 2 of 3,000. One of those two was a needless wait, which is fixed; the other was the record's fault. |
| A run with an accepted loss gave up its VMs and archive, and passed. | Each load goes on unless the loss is on one of its disks. Runs that give one up are counted apart: 114 of seeds 300,000,000 to 300,002,999. |
| One bad block on a verifier counted as a second loss. | It excuses an error on that block alone. |
| The simulated operator opened damaged disks, which hid a missing sweep. | It no longer opens any. |

The record of unverified copies is lenient where messages were lost or voters were new, because the voters may then really be unable to check a drive.

## The million at c862b4e

Of seeds 500,000,000 to 500,999,999, none gave a wrong answer, and 8 failed.

| Failure | Seeds |
| --- | --- |
| `EIO` that no fault explains | 500137326 |
| I/O waited for a paused node. | 500310970, 500368710, 500441837, 500474632, 500548359, 500678976 |
| A read had not ended after the faults stopped. | 500628063 |

What brought the count down from 47 was to run a sample after each batch of fixes. The sample at 10b6bd8 showed that two of those fixes had
new faults of their own: a queue for reads had begun a storm of resends, and a stricter rule for heartbeats lost slots needlessly.

Five of the eight were bugs, with three causes. Each cure has a story that fails without it. With the cures patched into c862b4e, those five seeds pass.

**Resends behind a queue of stale reads (500474632, 500628063).** These read 4 MiB in slices of one block, from slow drives, across many epochs. A replica refuses a read
of an older epoch only when the read's turn comes. The gateway took no refusal as a sign of a queue, so it sent its new reads again and again behind that queue.
A slow refusal for being stale now counts. In the story the replicas served 4,092 requests for 500 reads before, and 1,974 after.

**The voters forgot a node that they had heard to its end (500310970, 500678976).** The node was killed, and its next process died before it had rejoined. The log had taken
that process's watermark, which was higher than any that the serving process had reported. So no voter counted as remembering the node, and its sound drive waited for a hung verifier.
A voter now keeps what it knew when the serving process ended. A voter that did not hear that process until its end still forgets it in this way.

**Reads of other slots waited for a hung verifier (500368710).** Eight resyncs for waiting reads rightly needed the verifier, and took every session that the node allowed for reads.
A ninth, with a prompt source, never began. The bound is now for each late source. Catch-ups of whole slots can still queue in that way, but a read does not wait for them.

**A gateway waited longer than it must (500441837, 500548359).** A gateway had seen a later watermark than a drive came back with, and so read from both other replicas, one of which the trial hung.
We first let the trial excuse that wait. A review found the excuse less strict than the check before it, and found that promise 7 does not require the wait, because the gateway's evidence guarded none of its disks.
So we took the excuse out again. Gateways have since stopped keeping evidence of an earlier process's drive, and the wait went with that.

**`EIO` for a corrupt orphan write (500137326).** After a blackout n1 and n2 were each other's verifiers, and n1 had no space to catch up. The only copy of an unacknowledged
write was corrupt on n3. An orphan is not undone while an unverified replica has not resynced, so the read failed. Promise 7 allows that during the wait for a verifier, but the check
allows it only if the corrupt copy is the verifier's. With space, n1 would have been verified and the orphan undone, so the error can be avoided. A read could undo an orphan that is on no
verifier of the unverified replica, but it would then return older data if that replica had acknowledged the write and lost it. [It was fixed later](bugs/corrupt-orphan-fails-a-read.md).

## After the renaming, at e6a9d88

Of seeds 600,000,000 to 600,199,999, none gave a wrong answer, and one failed: 600148922 got an `EIO` that no fault explains, after an accepted loss. The error was right, since wipes had erased all of that block's data. The check lost track of the block when a consistency check restamped it. It has no rule for that yet, so such a run may still fail it. A rule was drafted and left out, since two attempts to stage the case failed, and it would have been an untested excuse.

The audit passed 115 of its 116 scenarios. `vhost_migrations_in_a_random_mix` failed, and its log was not kept. In 105 more runs it failed twice, each time with `DATA_LOST`.
With seed 501 a node had rejoined before the voters that remembered it had answered, which [is fixed](old-drives.md). With seed 603 every voter had restarted and a node was wiped. That
[is fixed](bugs/one-empty-drive-and-restarts-need-an-operator.md).

## Two runs that do not end, at b919499

Of seeds 700,000,000 to 700,079,999, none failed a check, but 700004415 and 700062612 had not ended after 25 s, while most seeds take under one. In both traces a gateway
sends space reservations to full replicas at a very high rate. Both seeds pass at e6a9d88, and both still run on without the change to shadow extents. So either
264c7af, fe4e034, bb6ceb7, 06bbb0f or 5c3cb7c causes this, or one of them changes the runs so that they meet an older fault.

It was the latter. Both runs do end: [a read waited in a full cluster](bugs/reads-hang-beside-a-wiped-node-in-a-full-cluster.md), in pieces of one block, and the simulator checks the invariants of every piece at every turn.

## 15,000 seeds at 9870e01 and 00da9170

| Commit | Kind | Seeds | Outcome |
| --- | --- | --- | --- |
| 9870e01 | Ordinary | 3,000 | 71001141 failed, and [the check was wrong](changed-tests/old-drives.md). |
| 00da9170 | Ordinary | 6,000 | None failed. |
| 9870e01 | `--aim late-rollbacks` | 6,000 | 72003432 and 72005934 failed. Five more lost a write from both drives, which is a known issue. |

Both aimed seeds fail at 00da9170 too. We diagnosed them from their traces (`--trace data`), and [mended the checks later](changed-tests/simulator.md).

**`EIO` after the operator had given up every node with the data (72003432).** This is the limit of promise 7 for a node that has only the versions of some blocks. The run differs between the commits, but the cause is the same.

| | At 9870e01 | At 00da9170 |
| --- | --- | --- |
| The block | 944 in slot 127132 | 1007 in slot 229815 |
| Its last write | Acknowledged by n2 and n4 at 37.5 s | Sent only to n13 at 25.3 s, and never acknowledged |
| Kept only the stamp, as a rebuild that does not fit does after an accepted loss | n5 and n6 | n6 and n12 |
| Had the data or was sent it, went `Out`, and was given up | n2 at 39.9 s, n15 at 40.8 s, n4 at 43.4 s | n13 at 37.0 s |
| The read fails | 50.9 s | 45.8 s |

After the last of those acceptances the slot was rebuilt from stamps alone, and the nodes reported the block as damaged. n4 and n13 came back within two seconds with their drives intact. That did not help, because
[the copy of a node that was given up is discarded](../docs/design.md#the-no-silent-loss-rule). So an operator who accepts a loss too soon in a full cluster gets `EIO` for data that waiting would have saved.

The simulator records a version as erased only when a fault takes a drive (`world/erased.rs`). To explain this run it would also have to record, at each acceptance, the versions whose data only the given-up nodes have.
It should read those from the drives at that moment, so that it cannot excuse data that the cluster dropped by itself. The snapshot and VM loads ask only `may_be_damaged`, and would need that record too.

**A wait that the simulator could not explain (72005934).** n7's drive went back to one that had recorded epoch 3, and n3 had left in epoch 4. So the rejoin rule makes n3 a verifier of n7, and the cluster followed the rule.

The only disk had been removed, and a new one was created in the entry that logged n7's rejoin, just before it. `judge_rejoin` looks for trusted slots among those that the node had before the entry, and found none. So the simulator closed n7's loss
as repaired, and then judged the wait by `settled_in`, which still described the drive from before the rollback.

The check would have to count the slots that the same entry creates, or set `settled_in` back with the drive. We did the latter. The wait is safe but of no use here, since the slot was made after n3 had left and held nothing.

## Seeds with every aim, from ef3fbdf6 on

None of these runs gave a wrong answer beyond the limit of promise 7. The machine was busy with other work, so the samples are small.

| Commit | Kind | Seeds | Failed |
| --- | --- | --- | --- |
| ef3fbdf6, with the checks of 6760cb29 | Ordinary; each of seven aims | 1,500 from 110,000,000; 400 from 111,000,000 | 110001013, 111000048 (`founding`), 111000062 (`every-fault`). Ten more failed on a first draft of the snapshot load's check, which did not allow `OutOfRange` beyond the size that a client was told. |
| a878e524 | Ordinary | Over 5,000 from 120,000,000; stopped early | 120001315, 120003669, 120005033 |
| a878e524 | Each aim but `many-nodes` | 500 from 121,000,000 | None |
| 86ed2edb, with a judgement of each lost slot | `second-losses` | 1,200 from 122,000,000 | None |
| d134146c | Ordinary | Over 690 from 124,000,000; stopped early | 124000691 |
| d134146c | Each aim | 60 from 125,000,000 | None |
| d134146c | The tests' own seeds | | 45 (`steady-load`) |
| 24367f8b, with the fixes of 120005033 and 45 | Ordinary; `steady-load` | 400 and 100 from 126,000,000 | 126000077 (`steady-load`) |

| Seeds | Cause |
| --- | --- |
| 110001013, 111000048, 120001315, 120003669 | After an accepted loss, a slot had yet to regain its copies when the trial hung a replica. [The check was wrong](changed-tests/simulator.md). |
| 111000062 | Two replicas had only stamps, the third was wiped, and that called off the move whose incoming replica had the data. The check was wrong, and [the plan misled the operator](bugs/accept-loss-hides-blocks-without-data.md). |
| 120005033 | [A migration's destination kept the disk for ever](bugs/destination-keeps-the-write-of-a-guest-that-ended.md). Fixed. |
| 62 (`slow-resyncs`), while that aim was written | [Epochs starved a resync](bugs/small-answers-hide-a-starved-resync.md). Fixed. |
| 45, 126000077 | [Repeats filled a slow link](bugs/repeats-fill-a-slow-link.md). Fixed. The second was judged only by its message. |
| 124000691 | The cluster converged just after its deadline. Its first moves took about ten leases each, and we have not found out why. See [the replays](#replays-of-the-seeds-that-were-left-open). |

Two more failures were seen on other trees, and not replayed: an `EIO` after two accepted losses (93000785 at dec5bb5f), and a wait for a hung verifier (9100270 with `absent-orphans`).

The trial of slow resyncs also showed that, once a first page takes twice the interval of resends, both sources send the rest of that slot. That doubles its traffic, and we have not changed it.
To see that the new trials find the bugs that they are for, we took out the gaps between epochs, and made a resync repeat every overdue query. Then 12 of 16 steady loads starved, and 15 of 16 resyncs failed.
That was with a first draft, in which a link's two directions shared its rate, and a resync's bytes had tighter bounds.

### Further seeds that failed while those fixes were attacked

Each was seen on a tree between 86ed2edb and b05bedb4, and read from its trace. None gave a wrong answer. They were [replayed later](#replays-of-the-seeds-that-were-left-open).

| Seed | Failure | What the trace suggests |
| --- | --- | --- |
| 9400014 | An `EIO` that no fault explains | A small store was rebuilt with stamps alone, and a second acceptance gave up the node with the last data. |
| 26000063 (`absent-orphans`), 7200862 | I/O waited for a hung replica. | The trial began beside a copy that had yet to be rebuilt after an accepted loss. |
| 77001187 | A stall | Moves still advanced every few seconds when the deadline came. |

## Replays of the seeds that were left open

A seed means the same run only for the same code, so a pass on later code does not show that a cause is gone. At d9d823ea only 77001187 and 126000077 still failed.

| Seed | Diagnosis |
| --- | --- |
| 77001187 | A bug: [one pause slowed recovery down for two minutes](bugs/one-pause-slows-recovery-for-long.md). The seed passes with that fix. |
| 126000077 (`steady-load`) | A bug: [repeats filled a slow link](bugs/repeats-fill-a-slow-link.md). The seed passes with that fix. |
| 93000785 | Replayed at dec5bb5f, and the error is right. n2 and n3 had the data. The operator gave n3 up, n4 was full and rebuilt only the stamps, and then n2 was wiped. The check of that time did not follow data after an acceptance, and [has been mended](changed-tests/simulator.md). |
| 124000691 | **Not diagnosed:** it was not replayed at d134146c. Its slow first moves look like those of 77001187 and 200018955. |
| 9400014, 7200862, 26000063, 9100270 | **Not diagnosed** beyond the readings above, since nobody noted their exact trees. Those readings are of cases for which the checks have been mended. No test can show them, as they fail on no code that we have tried. |

500137326, 500441837, 500548359, 600148922, 700004415, 700062612, 200170048 and 200265233 pass on the code with the first two fixes.

## 20,160 seeds at d9d823ea

From 200,000,000 on: 12,000 ordinary ones, 2,400 of `late-rollbacks`, and 120 to 900 of each other aim. None gave a wrong answer beyond the limit of promise 7: two lost a write from both drives. Three ordinary seeds failed.

| Seed | Failure | Cause |
| --- | --- | --- |
| 200009341 | A voter never caught up. | [Its own events kept it loading snapshots](bugs/proposals-keep-a-node-loading-snapshots.md). Fixed. |
| 200018955 | Moves were too slow. | [Lost pages counted as slow ones](bugs/lost-queries-count-as-slow.md). Fixed. |
| 200028527 | The same | The same. Pages that had been lost for 12 to 32 s were answered within 20 ms of their last repeats, and the next batch of moves waited for 47 s. |

The fixes change those runs from the start, so each has a test of its own. While they were made, these seeds ran, and none failed:

| Code | Seeds |
| --- | --- |
| With the cure for repeats, and [the narrower excuses](changed-tests/simulator.md#after-that-review) | 300 of `steady-load` from 126,000,000 |
| And the fix for one pause | 800 ordinary from 210,000,000; 500 of `late-rollbacks` from 211,000,000; 400 of `every-fault` from 212,000,000 |
| And a slow start that counts only what is in transit | 500 ordinary from 213,000,000; 300 of `steady-load` from 214,000,000 |
| With every fix | 500 ordinary from 215,000,000 |

211000083 took minutes, in a full cluster with slices of one block, as 700004415 did.

## The last runs at d9d823ea, and the first at f8fac4f2

| Commit | Seed | Failure | Outcome |
| --- | --- | --- | --- |
| d9d823ea | 200074954 | I/O waited for a hung node. | [Stalled reads kept a window full](bugs/stalled-reads-keep-a-window-full.md). Fixed. |
| A draft on 30137015 | 31100290 of `late-rollbacks` | `EIO` that no fault explains | The error was right, since the operator had given up the block's last data. [The check was wrong](changed-tests/simulator.md#later-changes). |
| f8fac4f2 | 111 of `late-rollbacks`, in the seeded tests | I/O waited for a paused node. | No majority of the voters was left. [The check was wrong](changed-tests/simulator.md#later-changes). |
| f8fac4f2 | 210008961 | No disk could be made. | [New nodes' barriers waited behind disks that were put off](bugs/node-that-skips-its-join-never-votes.md). Fixed, at the second attempt. |

At d9d823ea the 20,160 seeds grew to 22,260, with only the first of these as a further failure. At f8fac4f2, 5,000 from 210,000,000 on had only the last: 3,000 ordinary ones, 800 of `late-rollbacks`, and 300 each of `second-losses`, `every-fault`, `busy-operator` and `founding`.

## At 60fdd373

None of 5,300 seeds from 220,000,000 on failed: 3,000 ordinary ones, 800 of `late-rollbacks`, and 300 each of `second-losses`, `every-fault`, `busy-operator`, `founding` and `production-timers`.
251 of them were checked only in part. The long run, of 300,000 seeds, is still to be made.

## The long run, at 81323db2

| Seed | Failure | Cause | Outcome |
| --- | --- | --- | --- |
| 300010799 (`second-losses`) | A stale read | n1 and n2 acknowledged a write, and both drives went back to before it, unnoticed. The incoming n6 had refused it. The outgoing n3 had it, and handed the slot over four seconds before the two rejoined. | [The first limit of promise 7](bugs/both-drives-lose-a-write.md#during-a-move), which stays open. The simulator now proves this form from the drives, and counts the run apart. |
| 300003898 | I/O waited beside a hung replica. | Of three voters, n3 was wiped, and n2 lost power before n3 could vote again. The voters rightly waited for `force-quorum`. | [The check was wrong](changed-tests/simulator.md#after-the-long-run-at-81323db2). With it mended, the seed passes at that commit. |
| 300026442 | A disk never became clean. | n3 was unverified after a loss of power. Its verifier n2 handed the slot to n8, which had just been wiped. The slot rightly waited for `accept-loss`, and the simulated operator did not know that it might. | The same. |
| 300034885 | I/O waited for a hung node. | [A read beneath an excluded replica's orphan write needs both other replicas](bugs/read-beneath-an-orphan-needs-both-others.md). | A bug. The check is right. |

## With the three stricter checks

3,760 seeds from 420,000,000 on ran with [those checks](changed-tests/simulator.md#after-the-review-of-those): 2,000 ordinary ones, and the rest of six aims. The operator forced a quorum 214 times.
316 were checked only in part, two lost a write from both drives, and one failed, as it does at e61fb9a5.

| Seed | Failure | Cause | Outcome |
| --- | --- | --- | --- |
| 420001652 | Not every voter votes. | Hundreds of disks were closed at once, and n3 fell behind a log of 2 KB. It fetched snapshots of 96 and 80 KB, 400 bytes at a time, in 5.7 s. The check waits 5.3 s. | Slow, and not stuck: n3 had caught up half a second after the last look. That wait makes no allowance for the seed's bounds. It is unchanged, so the seed still fails. |

A review replayed it at e61fb9a5, and agrees. From 84.1 s to 89.8 s n3 fetched about 30 KB a second, at a steady pace. At 90.1 s it acknowledged the leader's latest entries.
The check is at fault, and not the system: it waits ten leases whatever the bounds, and does not look again after the tenth.

## At e61fb9a5 and 91714674

| Commit | Seed | Failure | Cause | Outcome |
| --- | --- | --- | --- | --- |
| e61fb9a5 | 400071144 | A guest read a later guest's write. | A second VM had been waiting to open the disk since before a migration. It became the source's writer when the first had moved. | A bug, which [d40f066b had fixed](bugs/reader-at-the-source-lets-a-second-vm-in.md) meanwhile. With only that fix to the system, the seed takes the same course, the second VM is not made the writer, and the run passes. It is a story now. |
| e61fb9a5 | 400030114 | I/O waited for a hung node. | n3 was excluded and had an orphan write over a sealed block, and n2 hung. | [A known bug](bugs/read-beneath-an-orphan-needs-both-others.md), which is still open. |
| e61fb9a5 | 400074219 (`late-rollbacks`) | A write had not ended after the faults. | A stream had queued some 3,800 blocks. They went in slices of one, each with a reservation, at a steady 64 ms a block. The check gave up after 161 s, at the last request. | Slow, and not stuck. [The check was wrong](changed-tests/simulator.md#after-the-seeds-at-e61fb9a5-and-91714674). With it mended, the seed passes at that commit. |
| 91714674 | 410024132 (`late-rollbacks`) | A read waited for a hung replica. | After an accepted loss, the full n1 and n5 were [rebuilt without the data](counting-space.md#an-accepted-loss-and-no-room-to-rebuild). n3 had the only copy, and hung at the moment at which their file systems were freed. | No system could have answered. The check was wrong, as above. With it mended, they fetch the data, and the repeated trial passes at that commit. |
| e61fb9a5 | 400059831 (`slow-resyncs`) | A slow link carried over three times what was missed. | [Summaries overtook a page, which was then asked for again](bugs/overtaken-page-is-asked-for-again.md). | A bug, now fixed. The check is right. |
| 91714674 | 410000588, 410002475, 410047359 and over 70 more | A slot did not reach its target, a disk never became clean, or a dead node stayed a replica. | A node was destroyed, and the other copies of a block were damaged. The slot [waited for that node](bugs/last-good-copy-is-given-up.md), even after `accept-loss`, and the simulated operator never removed it. | `accept-loss` now ends the wait, and [the operator was mended](changed-tests/simulator.md#after-a-slot-began-to-wait-for-its-last-good-copy). 35 were replayed: each has a destroyed node and damage, and passes now. Only five traces were read. |
| 91714674 | 410044622 and 410064678 (`second-losses`), 410059377 (`founding`) | A dead node was never verified, or a node never finished leaving. | The same wait. In each, a backfill asked both other replicas again and again for a block that they showed as damaged. | With only the two changes to that wait, they keep their faults and end well: 410064678 once the operator removes the node, the others after `accept-loss`. 91 of the 94 seeds that failed at that commit then pass, some checked in part. The other three have their own rows. |
| 91714674 | 410038887 (`busy-operator`) | Two states at one position | n1 and n3 committed entry 63. Then n3's log went back unnoticed, and all lost power. While n1 was down, the operator forced n2 and n3, each cut off from the other. They elected n3 in a new era without that entry, although n1 had just returned. | A [stated limit](../docs/promises.md#7-a-bad-drive-tells-no-lies): a quorum forced with an old voter's drive. The busy operator takes that command to be always safe. The check is unchanged, so the seed still fails. |
| 91714674 | 410054432 (`second-losses`) | An `EIO` that no fault explains | A block had no good copy, and was overwritten. All three drives then went back to before that write, so the damage showed again. | The error is right. The check excuses no damage beneath a later write, even one that every drive has lost. It is unchanged. |

1,800 seeds from 430,000,000 on ran with the fixes of 400059831 and of [the wait beside a stale replica](bugs/out-node-beside-a-stale-replica.md): 600 ordinary ones, 400 of `second-losses`, and 200 each of
`every-fault`, `absent-orphans`, `slow-resyncs` and `late-rollbacks`. None failed, and 199 were checked only in part.

## At 75304a6d

Of the first 35,100 seeds from 440,000,000 on, 23,100 were ordinary. 1,767 were checked only in part, four lost a write from both drives, and one failed.

| Seed | Failure | Cause | Outcome |
| --- | --- | --- | --- |
| 440015702 | Two reads waited for a hung replica. | As in 410024132, a full cluster was rebuilt without the data after an accepted loss, and n6 had the only copies. These were beneath snapshots. | No system could have answered. [The check was wrong](changed-tests/simulator.md#after-the-seeds-at-e61fb9a5-and-91714674). With it mended, the seed takes the same course, the others fetch the data, and the repeated trial passes. |
| 440048785 (`busy-operator`, in a later run) | Two states at one position | n2 and n3 committed entries 65 to 68 while n1 was cut off. Then n2 was cut off, and n3 lost power and a bit of its log. It kept 64 entries, and knew that it owed more. The operator forced a quorum through n1, with one whole log of three, and n1 elected n3 in a new era. Unlike in [410038887](#at-e61fb9a5-and-91714674), no drive passed for current. | A [stated limit](../docs/runbooks.md#awaiting_force_quorum): the command says "This is not safe" there. The busy operator sends it without that question, and the check allows no event to be given up. It is unchanged, so the seed still fails. |

## All of the long run

390,300 seeds ran, but on six commits, since reviews kept finding bugs meanwhile. Two thirds were ordinary, and the rest had one of the eleven aims.

| Commit | From seed | Seeds | Of those, `late-rollbacks` | Checked only in part | Lost a write from both drives | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| e61fb9a5 | 400,000,000 | 74,300 | 8,000 | 3,537 | 3 | 4 |
| 91714674 | 410,000,000 | 84,300 | 9,000 | 3,995 | 9 | 94 |
| 75304a6d | 440,000,000 | 84,700 | 9,000 | 4,165 | 5 | 2 |
| 97d92ebb | 450,000,000 | 24,300 | 3,000 | 1,186 | 3 | 1 |
| 7406a7ea | 460,000,000 | 64,700 | 7,000 | 3,174 | 4 | 1 |
| b65583a3 | 470,000,000 | 58,000 | 6,000 | 2,809 | 3 | 0 |

The failures at the first three commits are above. Nearly all at 91714674 came from a fix that had just been made. These are the other two:

| Commit | Seed | Failure | Cause | Outcome |
| --- | --- | --- | --- | --- |
| 97d92ebb | 450007765 | **A block changed between two reads.** | A migration's destination read past the orphan write of a dead source. | A bug, [fixed](bugs/destination-reads-past-a-dead-source.md). At 7406a7ea the seed takes the same course up to the migration, and passes. |
| 7406a7ea | 460033836 (`late-rollbacks`) | An acknowledged write was on no drive. | n2 and n5 acknowledged it. Both drives then went back by that one commit, which the voters had not heard of. | [The first limit of promise 7](bugs/both-drives-lose-a-write.md). Both copies were still being rebuilt after an accepted loss, so the simulator does not count the run apart. The check is unchanged, and the seed still fails. |

## 100,000 seeds of the consensus tests, at a1078199

`one_old_drive_and_any_number_of_lost_ones_undo_nothing` ran with the seeds from 7,000,000 on. None gave a second history. Two failed, 7084172 and 7086110, because four voters waited for `force-quorum` after one bad drive, which the test allows only for three.
Each had four nodes, and one of those had changed hosts. In the first the fourth voter was still being added. [The guide](../docs/operating.md#how-many-nodes) lists that wait for four nodes. We looked only at how these runs ended, and the check is unchanged.

## Three waits for a silent node, at dcecb09d

Each failed with "I/O waited for … to be reported gone", as it does at b65583a3. None is a new bug. No check was changed, so they still fail at those commits.

| Seed | Cause | Outcome |
| --- | --- | --- |
| 91000132 | Only n3 stored a write of g1, which was then killed. n3 was away, was excluded, and returned as n2 hung. It showed its orphan, and n4 showed the block as unwritten. The disk had had a snapshot, so the orphan might have hidden a sealed block that n4 had missed. | [The known bug](bugs/read-beneath-an-orphan-needs-both-others.md). It needs no data beneath the orphan, and its description now says so. |
| 480011043 | Only n3 got a write of n4, which lost power 6 ms later. n3 was away, was excluded, and returned just after n1 had hung. It showed its orphan, and n2 a version from a snapshot. The message also names a request of the snapshot load that waits for the verifier n1, but the check looks at the read. | The same bug. |
| 480023726 (`late-rollbacks`) | A write of 256 blocks went in slices of 16, one at a time, beside the paused n1. n2 and n3 answered each in 17 to 170 ms, while their tiny stores also served a coalesce of that disk. From the fifth on, none was even sent to n1. The check gave up after half a lease, 1 s, with the 15th slice under way. | Slow, and not stuck: nothing waited for n1. The check allows 31 ms for a slice, and nothing for a background job on the same drives. |

## Beside the last fixes

The mix of aims was that of the long run. Three checks were changed later, as the second table says.

| Commit | From seed | Seeds | Checked only in part | Lost a write from both drives | Failed |
| --- | --- | --- | --- | --- | --- |
| dcecb09d | 480,000,000 | 38,000 | 1,855 | 2 | 3 |
| ff773d91 | 490,000,000 | 58,700 | 2,906 | 2 | 2 |
| b06b7fdd | 500,000,000 | 68,700 | 3,331 | 3 | 2 |
| 57b729a2 | 510,000,000 | 59,960 | 2,994 | 4 | 4 |

Two of those failures are above. These are the others, and one from development. Four of them take another course at b65583a3, and pass there: 732000878, 500063880, 510023904 and 510057894. We found no fix to blame for those.

| Seed | Failure | Cause | Outcome |
| --- | --- | --- | --- |
| 480036608 | **An acknowledged write's block was left on one drive.** | Two rebuilds that did not fit replaced their data by the stamp of a failed write. | [Fixed](bugs/stamps-replace-an-acknowledged-write.md). The seed passes at b06b7fdd. |
| 490042868 | **A stale read.** | n2 and n3 acknowledged the write. Both drives then went back to before it, and no voter had heard of those commits. | [The first limit of promise 7](bugs/both-drives-lose-a-write.md). The simulator did not count the run apart, probably since n2 was still catching up. |
| 490034168 (`late-rollbacks`) | A read failed with every copy damaged. | After an accepted loss n2 had only the stamp of a write, and n5 had its last data. n5 was wiped, and that loss was accepted too. A gateway then gave the damaged block a new stamp. | The error is [a limit of promise 7](../docs/promises.md#7-a-bad-drive-tells-no-lies). [The check was wrong](changed-tests/simulator.md#after-the-last-seeds-were-diagnosed): it knew only the old stamp. With it mended, the seed passes at ff773d91. |
| 500006775 | A read waited for a hung replica. | n1 was excluded, returned as n4 hung, and showed a newer version than n3. | Taken for [the known bug](bugs/read-beneath-an-orphan-needs-both-others.md). |
| 732000878 (from development) | Two reads waited for a paused replica. | n2 had joined 0.4 s before, and was `Up`. But it was still loading a snapshot of over 56,000 bytes in chunks of 400, and had not heard of its join. It refused the reads as not ready, so only one replica answered. | Two replicas could not serve at once. [The check was wrong](changed-tests/simulator.md#after-the-last-seeds-were-diagnosed), and the repeated trial passes. |
| 510023904 (`late-rollbacks`) | **A read returned zeroes in place of an acknowledged write.** | `accept-loss` ended the wait of a drive that had gone back, but kept its copy. | [A new bug, fixed](bugs/accepted-loss-ends-a-wait-too-early.md). |
| 510012422 | A read failed with every copy damaged. | After an accepted loss n2 and n3 had only the block's stamp. n1 came back with an old drive, went `Out`, and was given up as a verifier. Its drive had the data up to the failure. | The cluster deleted no last copy. In a story the block is read again once that node returns, unless the slot has moved. [The check was wrong](changed-tests/simulator.md#after-the-last-seeds-were-diagnosed), and the seed now passes. |
| 510057894 | A request had not ended after the faults. | A replica went `Out`, which withdrew an acceptance, and the state listed the slot as lost. The simulated operator rightly refused to accept again: two other slots were lost too, because the cluster had emptied a verifier's copies by itself. | [A bug, fixed](bugs/rebuild-s-end-deletes-a-new-write.md). A story shows that status reports `DATA_LOST` after a withdrawn acceptance. |
| 500063880, 510003852 (`late-rollbacks`) | A stale read, and a write on no drive. | Both drives that acknowledged the write went back to before it. | The first limit of promise 7. The simulator does not count these apart, probably since one of the two was being rebuilt. |
| 540002327 (`late-rollbacks`, at 89268781) | **An acknowledged write was left on one drive.** | n7 lost the write unnoticed, and n6 was untrusted but still had it. n5 was excluded, so `accept-loss` ended the wait for n6. | [A new bug, fixed](bugs/accepted-loss-skips-a-running-verifier.md). With the fix applied to that commit, the seed no longer fails. |

After the last fix, 10,000 seeds from 520,000,000 ran at c81dfc4a, half of them with `second-losses` or `late-rollbacks`. 1,227 were checked only in part, and 2 lost a write from both drives.
One failed: in 520022836 a voter still did not vote after the faults had stopped. It fails in the same way at b65583a3. That was [a bug, which is fixed](bugs/re-enrolled-node-never-votes.md).

In 560004926 of `absent-orphans`, at fcaba198, a read waited for a hung replica. Full drives had left the newest version's data on that one alone, and another had its stamp, so it may have been acknowledged.
The wait is right, and the check does not allow for it. The check is unchanged.

These ran beside the reviews' last finds, with a third of them aimed.

| Commit | From seed | Seeds | Checked only in part | Lost a write from both drives | Failed |
| --- | --- | --- | --- | --- | --- |
| 548c864d | 530,000,000 | 10,600 | 454 | 0 | 0 |
| 89268781 | 540,000,000 | 5,100 | 280 | 1 | 1 |
| f9e6709e | 550,000,000 | 10,600 | 465 | 1 | 0 |
| fcaba198 | 560,000,000 | 14,600 | 773 | 2 | 1 |
| 6443d268 | 570,000,000 | 22,600 | 1,106 | 3 | 1 |
| 5902b7bb, which has the last fix | 580,000,000 | 28,600 | 1,357 | 2 | 1 |

Two of those failures are above. In 570018394 and 580015430 a disk could not be opened during the trial beside a hung replica, as at 548c864d. Of three nodes, one had been made a voter in its absence, and another then lost power. No event was ordered after that.
We take those for the documented wait for `force-quorum`, which that trial did not give. The check is unchanged, and both still fail.

Six of the eight mutants that came with the last fixes were applied at fa843e02, and all were caught. The other two were applied by hand, and each failed its story.
The 15 mutants that are new or changed since a1078199 were applied at 1d5052c8, and all were caught. The other 390 were not applied again.

## After seats, keys and the page store

The first row ran on the switch of stores just before it landed. Each of the others names the latest commit that it had.

| Commit | Seeds | Checked only in part | Lost a write from both drives | Failed |
| --- | --- | --- | --- | --- |
| Before "Switch to the page store, and delete the extent engine" | 0..7000 plain, and 0..400 of `late-rollbacks`, `second-losses`, `absent-orphans`, `every-fault`, `busy-operator` and `founding` | 608 | 0 | 0 |
| "Give simulated stores small rings" | 1,500 each: from 100,000 of `late-rollbacks` and `every-fault`, from 200,000 of `second-losses` and `busy-operator` | 907 | 2 | 5 |
| "Mend three ways in which a fill went wrong" | 1,500 each: `late-rollbacks` from 1,000,000, `absent-orphans` from 2,000,000, `second-losses` from 2,010,000 | 762 | 0 | 1 |
| A draft of "Let the full-store trial know the waits that follow an accepted loss", which also excused a lone holder's wait | 1,500 each: `many-workers` from 1,010,000, plain from 1,020,000, `founding` from 2,020,000, `busy-operator` from 2,040,000. 300 each: `steady-load` from 1,030,000, `slow-resyncs` from 2,030,000 | 335 | 0 | 5 |
| "Fail no write for a full drive that its quorum does not need" | 1,500 each: `absent-orphans` from 2,060,000, `second-losses` from 2,070,000, `founding` from 2,080,000. 300 each: `many-nodes` from 2,050,000, `slow-resyncs` from 2,090,000 | 701 | 0 | 4 |

No guest got a wrong answer, except in the two runs that lost a write from both drives. `production-timers` ran only in the tests of `seeds.rs`.

| Seed | Failure | Cause | Outcome |
| --- | --- | --- | --- |
| 2041298 (`busy-operator`) | **Two histories.** | The founder came back empty, and fetched a state in which it was the only voter. A `force-quorum` then let it lead alone, since it waited only for the voters of that state. | Fixed: a sole voter must hear every whole log that the operator saw. |
| 2000998 (`absent-orphans`) | A discard got `ENOSPC`. | A returning drive's old copy did not fit, so it refused every write. A holder was silent for a moment, and the gateway blamed the missing quorum on space. | Fixed: an incoming drive's refusal counts only if its answer would make the quorum. |
| 2030006, 2030231, 2090062, 2090172, 2090215 (`slow-resyncs`) | A catch-up never ended. | In the first two, each round trip took longer than the gap between epochs, but was not late, so the resync asked for no longer gap. The others were not traced. | Fixed: a query that four epochs have overtaken reports its round trip. All five pass. |
| 100641, 101192 (`late-rollbacks`) | A slot with one holder stalled. | Probably a fill that did not fit, and kept another drive from its seat. | Both pass since "Mend three ways in which a fill went wrong", which also changes their course. |
| 200920, 200961 (`second-losses`), 101262 (`every-fault`), 2040822 (`busy-operator`) | A request waited in a full cluster. | No drive had room for a reconciliation, a verification or a second seat. | The waits are right, and [the check was wrong](changed-tests/simulator.md#the-full-store-trial-after-an-accepted-loss). |
| 1021050, 2080317 (`founding`), 2100533 (`busy-operator`) | A request waited for a hung replica. | Its disk was being reconciled after an accepted loss, which hears every replica. | The wait is documented, and [the trial is now repeated](changed-tests/simulator.md#the-hung-replica-trial-after-an-accepted-loss). |

Two more runs are not in the first table, both at its last commit. The one of `busy-operator` from 2,100,000 found 2100533.
In the one of `every-fault` from 1,040,000, a seed had not ended after seven minutes, and we do not know which. It was reading every disk in the healing phase, and spent its time checking a gateway's locks after each step. It was not diagnosed.

The story for the overtaken resync passed without the fix four times. Other traffic made the leader leave gaps of a few hundred milliseconds, so its page had to take longer than that.

That seed is 1040623. Two holders are full and unverified, and hundreds of reads keep repeating their reads and reservations, so a simulated millisecond takes about a second. It is now a known issue, and is not mended.

At "Let a returning drive answer no read before it has fetched the object", 15,000 plain seeds from 900,000,000 ran, and 629 were checked only in part. Two failed to settle, 900010907 and 900011147, and are known issues.
There also ran 2,000 each of `late-rollbacks`, `second-losses` and `absent-orphans` from 910,000,000. None of those failed, 1,019 were checked only in part, and one lost a write from both drives.

## Three hangs, diagnosed

All three were traced at 19ad37d0. The cures change their courses, so each has a test of its own.

| Seed | Cause | Cure | Test |
| --- | --- | --- | --- |
| 900011147 | A lost seat's levelling failed while a holder was full. The home drive's fill then never fitted, and no levelling displaced it again, although the holders had become equal. Beside a lost seat every read of an unclean disk restamps, and there was no space. | A levelling displaces a full drive's fill again, after ever longer turns. | `a_lost_seat_whose_fill_does_not_fit_is_levelled_although_the_first_try_has_failed` |
| 900010907 | A voter fell behind the log, and needed a snapshot of 400 chunks, one for each round trip. Twice a gateway asked for a newer one, which ended the voter's download, once three chunks before its end. | A node goes on serving up to three snapshots, and a download has four chunks on their way. | `a_download_ends_although_later_learners_keep_needing_newer_snapshots` |
| 1040623 (`every-fault`) | About 500 reads waited for space, and each began anew five times a second. That made 55,000 messages a second. The wait itself is right. | The pause doubles, up to 3.2 s. | `a_read_that_waits_for_space_asks_ever_more_seldom` |

We first let a levelling displace any home drive's fill again. A test objected that a fill which has room must not begin anew, and we kept the test.
A fourth snapshot at first displaced the oldest, and the new test still starved. It now displaces the newest.
We also took the voter for merely slow, until its trace showed that no download had ever ended.

## Three ways to starve a guest

| Seed | Cause | Cure | Test |
| --- | --- | --- | --- |
| 26856 | A drive needed longer for one long read than the gateway's resend interval. Between two answers the gateway took its queue for empty, and repeated every read. The queue grew to 50 s, and epochs made all of it stale. | After a slow answer the queue counts as busy for as long again. The story's 20 reads were served 1,018 times before, and under 120 times now. | `reads_are_not_sent_again_to_a_replica_that_needs_longer_for_each_than_the_gap_between_repeats` |
| 2011525, 2011526, 2104710, 2104721, 2109692 (`steady-load`) | Requests that wait for a window are woken when it is half empty, but new ones took any free room. A steady load kept it over half full. Each epoch starts all requests again in order, which had hidden this. The first two were traced. | While some wait, a newcomer waits too until the window is half empty. | `a_write_that_waits_for_a_full_window_is_not_overtaken_for_ever` |
| A story | A slow start ended when nobody waited for the replica. That also held for an instant whenever a forgotten ping had woken those who waited. | It does not end while operations are being woken. | `writes_end_although_their_queue_on_a_slow_link_is_longer_than_any_gap_between_epochs` |

Changes of weight were not paced, so a stream of them let no write end over a slow link. The leader now holds each back for up to 2 s while a gateway or a resync reports wasted round trips.

## Zeroes that took space

In seed 2204826 a discard began within an empty block of an unclean disk, and got `ENOSPC`. The block needed a new stamp, and the gateway stored it as 4 KiB of data. It now stores a zero, as a discard of the whole block does.
The test is `a_full_cluster_zeroes_part_of_an_empty_block_although_that_needs_a_new_stamp`.

## A window that stayed shut

In seed 3005513, and in seed 311 once the store's timing had changed, a read waited beside a paused node although the third replica answered every ping at once.
Lost requests filled that replica's window. One answer had come very late, so the gateway guessed that they were in a queue, and ignored the pings for as long as that answer had taken.

We first thought of ending the guess at any later answer. But no later request is sent once the window is shut.
Now the replica says what it knows: it refuses a ping while reads of that link wait in its store. A ping that succeeds therefore always opens the window.
The test is `lost_requests_keep_no_window_shut_although_a_late_answer_looks_like_a_queue`.

## 20,000 seeds at f77e60a8

Of the seeds from 3,000,000, 18,394 passed, 1,603 were checked in part, and one lost a write from both drives. None gave a wrong answer, and two failed.

- 3005513 is the window above.
- In 3018837 a discard began within a block that a snapshot held, in a full cluster, and got `ENOSPC`. That is [a known issue](bugs/overwrite-of-a-snapshot-s-block-needs-space.md).
  The simulator allows for it only in the slots of the sectors that it follows, and this long request began before those. The check is unchanged.

## 19,000 seeds at ed55fab2

Of the seeds from 3,100,000, none gave a wrong answer, and one failed. In 3117850 a node returned to vacant and unverified seats while another hung, and requests waited for the hung one.
That looks like two of the waits by design at once. It has not been traced further.

**That guess was wrong.** The vacant seat could have been filled from the other replica alone. But eight verifications that waited for the hung node had taken every place among the running tasks, so the fill never began.
Tasks for a waiting request already had the right rule: once the places are full, a task may still begin if it needs no late source. Now every task has it, and the special case is gone.
The test is `verifications_that_wait_for_a_silent_drive_hold_up_no_fill`.

## 18,000 seeds at a744c78a

Of the seeds from 4,000,000, none gave a wrong answer, and two failed.

- 4010782 is the long discard again, so [that check is now mended](changed-tests/long-discard-in-a-full-cluster.md).
- In 4016170 a gateway sent two proposals to a voter that was paused, and a snapshot's guest waited for the second. The first one's repeat doubled the timeout. Its success reset the timeout, but not the timer, so the second waited 300 ms instead of 150. The timer now follows the timeout.

## Two of 20,000 seeds at 61990452

| Seed | What its trace shows | Verdict |
| --- | --- | --- |
| 94016164 | A write waits beside a full holder, and a drive whose fill keeps starting again. The format never rose, and one node was dead from the first second. So that drive could not say that its fill is stuck. | The [cost of that fix](bugs/write-waits-for-a-fill-that-does-not-fit.md#cost) before format 3. It is now a known issue with a story. |
| 94015428 | Both drives that acknowledged a clone's write are wiped, after a flattening on another host. After `accept-loss`, the writer's gateway gives `EIO` for that block. | The write is really lost, so no promise is broken. The gateway [keeps its floors](bugs/floors-end-with-the-wrong-commands.md#cost) in that case: `a_flattened_clone_s_lost_write_gives_an_error_on_its_host_until_it_is_overwritten`. The check expects older data. We left it so, since an excuse would also hide floors that outlive other accepted losses. |

## Four hangs of release 0.3.0

None is a loss or a wrong answer. Each was replayed at the commit that the table names.

| Seed | What its trace shows | Verdict |
| --- | --- | --- |
| 94200672, at 5d420f22 | A node is destroyed in the first second, so the format never reaches 3. A write waits beside a full holder, and a drive that is low on space, whose fill keeps starting again. | The same as 94016164. No disk is served before format 3 any more. |
| 94202612, at 5d420f22 | A full link needs 1.6 s for a read, and the operator changes a weight every 2 s. The read is sent again only when the stale answer frees the window, over a second into the new epoch. So the next epoch overtakes it each time. | The limit of 2 s on the gap before an operator's command. It is a known issue. |
| 94169036, at 61990452 | Of four nodes, one is too full to fill its seats, and another is destroyed. The third has the only copy, and reads wait. The operator's `accept-loss` frees only another slot. It passes at 5d420f22. | No drive has room for a second copy. It is a known issue. |
| 94155974, at 724c1fd7 | The same load and changes of weight as in 94202612, with writes. Most reach their replica as the next epoch begins, and one write ends in 18 s. It passes at 5d420f22. | The same limit. |

## Seeds before release 0.4.0

At 72b8e10f, four of the 15,000 seeds from 700,000,000 failed, and two more lost a write from both drives.
The last row is from a run of the seeds from 710,000,000 with the fix of the first row and [outranked writes](bugs/reverted-gateway-loses-writes.md). That run was stopped early, so its size is unknown.

| Seed | What its trace shows | Verdict |
| --- | --- | --- |
| 700000201 | A migration's source ends, and a new VM starts with its token. The destination, which has a name of its own, reads that VM's write. | A wrong answer. [It is fixed](bugs/source-s-token-starts-a-guest-beside-a-standby.md). |
| 700000020 | The operator gives up two of a slot's drives by name, while the third is out and unverified. A second `accept-loss`, which lists that slot, comes after the state has changed. The trial beside a hung node then begins, and a write waits for that slot. The hung node has no seat in it. | The check's own. The slot rightly waits for an operator, who does nothing during a trial. The check is unchanged. |
| 700010714 | The operator keeps changing a weight over a link on which a read takes 0.5 to 1 s. The leader leaves 1.2 to 1.4 s between the epochs, and one read has not ended after 20 s, while a few others do. | [The known issue](../docs/known-issues/hangs/weights-starve-a-slow-link.md) of weights, but below the limit of 2 s. Why the leader's gap is too short here was not traced. |
| 700010896 | A write gets `ENOSPC`, and two of its replicas have refused it as full. It was sent while its gateway's successor had no view. | The check's own. It takes a request's slot from that view, and without one allows no `ENOSPC`. The check is unchanged. |
| 710000092 | The operator gives a drive up for one slot's loss. It still holds a seat of another slot, whose fill needs the node that the trial then hangs. A read waits. It fails at 72b8e10f too. | The check's own. Two replicas cannot be reached, and the check allows for that only in the slot whose loss was accepted. The check is unchanged. |

At a5422b00, six of the 16,000 seeds from 710,000,000 failed, and two more lost a write from both drives. The first is the last row above, and the other five fail at 72b8e10f too.
None of the five is a loss or a wrong answer. Three are new bugs, which were found too late to be fixed and checked again. The goal was 100,000 seeds, which take about 52 core-hours, and 31,000 have run in all.

| Seed | What its trace shows | Verdict |
| --- | --- | --- |
| 710006892 | A gateway's old process sends a heartbeat just as its successor starts. A voter's reply has that heartbeat's number, which is one ahead of the clock's milliseconds, and the successor stops as reverted. | [A new bug](bugs/successor-takes-itself-for-reverted.md). A successor begins its count at its clock. We infer that the reply reached it before its own first heartbeat had raised that count. |
| 710013141 | `n1/1` is being removed. After `accept-loss`, one slot has seats on both `n1/1` and `n1/3`. The leader moves the seat of `n1/3`, and never opens a move for `n1/1`. | [A new bug](../docs/known-issues/hangs/drive-removal-never-ends.md). By reading, `Batch::try_open` takes the first outgoing replica that fits, and no new scan follows. It should prefer a drive that is no target. |
| 710013474 | A guest that has migrated in reconnects as the format rises. The gateway's report is made in format 3 and applied in format 4. Every later open is refused as a loaded guest. | [A new bug](../docs/known-issues/hangs/guest-reconnects-as-the-format-rises.md). By reading, that report records `LatestClient::Other`, where it should leave `Unknown`. |
| 710015589 | `accept-loss` is run for one slot while a node is out. Its drive stays out, the trial hangs another node, and requests wait in three slots that had only two replicas. | The check's own, like 710000092. The check is unchanged. |
| 710015948 | A second `accept-loss` has no effect, probably because four nodes rejoin in the same entry. The trial then begins, and two slots wait for an operator. | The check's own, like 700000020. The check is unchanged. |

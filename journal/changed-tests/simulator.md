# Changed tests: the simulator

Each seed below was replayed with the change, on a tree where it ran as it had failed, and then passed. [The journal of seeds](../fresh-seeds.md) has the runs.

| Check | Why it was wrong | What is as strict now |
| --- | --- | --- |
| The record of erased versions (72003432) | It knew only of data that a fault took from a drive, and not of data on a node that the operator gave up. | It reads the drives of the `Out` nodes at the acceptance, and records the versions that no remaining replica has. Data that the cluster dropped by itself is still not excused. |
| The same record (111000062) | It took an unfinished backfill for a copy. The loss of the source calls that move off, and the incoming replica drops what it had. | Only old replicas count at the fault. The error is still excused only after an acceptance, and only while no replica, old or incoming, has the data. |
| Which verifiers a drive may wait for (72005934) | It judged a drive that had gone back by the epochs that the newer one had recorded. | That record goes back with the drive, until the node has served again. Other drives are judged as before. |
| The trial beside a hung replica (110001013, 111000048, 120001315) | It let a rebuild after an accepted loss wait for the hung node only until two copies were whole. But the third rebuilds from both, and a read cannot do without the hung one either. | The simulator records which copies an acceptance made begin empty. The wait is allowed only in such a slot, for one of its replicas, until that copy is rebuilt. |
| The same trial (120003669) | An acceptance had lapsed, because a rebuilding replica went `Out`. The slot waited for the operator, who does nothing during a trial. | Allowed only while two of the slot's copies are in that record, and the slot is lost. The rest of the healing phase must still end the request. |
| The check of errors at a migration (the story of a destination whose guest ends) | Only a source could drop a write whose connection had ended. A destination now does too. | Allowed only for a write with no connection, during a migration. No guest gets that answer. |
| The seeded tests of `steady-load` (seed 45) | The test was right, and found [a bug that is only partly fixed](../bugs/repeats-fill-a-slow-link.md). | **Weaker while that is open:** up to an eighth of those runs may starve. With no gaps between epochs, 12 of 16 did. `cargo sim` still fails each. |

## Review of earlier changes

By a review that had no part in them, from the differences.

| Change | Verdict |
| --- | --- |
| 6760cb29, which narrows the excuses and adds aims | Stricter throughout. `OutOfRange` is allowed only beyond the size that the client was told, and used to be allowed anywhere. The operator resumes recovery only in runs where it paused that. Runs with a full file system no longer end with a cold start, which hid a fault and checked none. |
| `world/rollbacks.rs` | Mostly excuses were removed: for one old drive, for moved slots, and for restarting a gateway. **Two checks went with them, and are restored.** A converged cluster must have no gateway that reports a rollback, which gateways still can. And a stale read was not excused while the second drive awaited its distrust, but the new record excused it before that node had rejoined. |
| `world/absences.rs` | It served the excuse for forgotten heartbeats, whose mechanism is gone. Its one check, of needless waits for a verifier, is in `world/verifiers.rs`, and now applies to every kill and clean stop. |
| `run/vms/tracking.rs` | Stricter. An inspector no longer excuses a release, fewer guests are stopped at a readmission, and fewer acceptances end the load. |
| `host/process/gateway.rs` | Only the records for the removed excuse went. A generation orders guests as a position did, and across a forced quorum too. |
| `run/snapshot_load/mod.rs` | Stricter for a destination's reads, which must now be stable. It closes any read-only export of a disk without asking whether another client writes, so only the virtual machines' load would notice a lone client that may not write. |
| `core/wire/tests/decoding.rs` | Only messages that no longer exist were removed. |

## Review of the table

By a review that had no part in these changes, from the differences. The seeds were not replayed.

| Change | Verdict |
| --- | --- |
| Erased versions on nodes that were given up | Narrow. The versions come from the drives. Which copies were given up comes from the cluster's state, but only for `Out` nodes and at an acceptance. The error still needs a stamp without data, and no later write. |
| An unfinished backfill is no copy | **A little wider than needed.** The version is recorded even if the move goes on. If the incoming replica later dropped that data by itself, an acceptance in the slot would excuse it. |
| The epochs of a drive that went back | **Wider than needed.** The record goes back to zero, and not to what the old drive had. Until that node has served again, it may wait for any replica that has ever left. That can hide a needless wait, but no wrong answer. |
| The hung replica beside a rebuild | Narrow: that slot, one of its replicas, and another copy that is not yet rebuilt. The record's end is the cluster's own word that it trusts the copy, but a rebuild that never ends still fails the run later. |
| The lapsed acceptance | **Wider than its row says.** A copy also counts as lost if its host is retired or has any open loss, whichever slot that concerns. It takes a run with a second loss or an early acceptance, and the cluster must report the slot as lost. Only a wait is excused. |
| Not listed: the operator accepts a loss only if each lost slot is entitled | Stricter. One second loss anywhere used to do for all slots. |
| The check of errors at a migration | Narrow: only a write whose connection the simulator knows to be gone. **The review then widened it** to any open migration, for [a fix](../bugs/source-writes-after-the-destination-has-closed.md) and before any run had failed. A third review has read that: it still needs a write whose connection is gone, so no guest gets the error. |
| The seeded tests of `steady-load` | **Weaker, and more than it needs to be.** A test that was right now tolerates failures. It allows one run in eight where about one in a hundred starves, whatever the cause, and names no seeds. So a new cause that starves a tenth of the runs would pass. Other violations still fail, and the bug has an expected failure of its own. |

The seeded test of `steady-load` has since got its strict assertion back, as an expected failure. The bound of an eighth stays beside it, so it is still weaker than its first form.

## After that review

| Check | What is as strict now |
| --- | --- |
| The seeded tests of `steady-load` | [The bug is fixed](../bugs/repeats-fill-a-slow-link.md). The bound of an eighth and the expected failure are gone, and any starved run fails the test, as at first. |
| `repeats_do_not_stop_all_writes_on_a_slow_link_while_epochs_follow_each_other` | Deleted, without having failed. It asked for one write where its sibling, no longer expected to fail, asks for over 150 in the same run. |
| The epochs of a drive that went back | The simulator notes the store's watermark when a drive has had time for an epoch. An old drive goes back to the latest epoch whose watermark it covers, and not to zero. |
| An unfinished backfill | A version whose last data is on an incoming replica counts as erased only once that move is called off, and only if that drive still has the data then. A move that goes on excuses nothing. |
| The lapsed acceptance | The trial allows the wait only if the slot is lost and two of its own copies began empty at an acceptance, as its row says. Retired hosts and open losses no longer count there. |

## Review of those

By a review that had no part in them, from the differences.

| Change | Verdict |
| --- | --- |
| The seeded tests of `steady-load` | As strict as at first. `tests/seeds.rs` is what it was in e6db51be, and the trial differs by one simplified expression. |
| The deleted story | Nothing is lost. Its sibling makes the same run, with eight writes under way, and asks for more. |
| The epochs of a drive that went back | Narrower. It needs the same store, and a watermark that is no lower. A blank drive still goes back to zero. |
| An unfinished backfill | Narrower. It takes the cluster's word that the move is off, but the data is read from the drive. |
| The lapsed acceptance | Narrower, and as its row says. |

## Later changes

| Check | Why it was wrong | What is as strict now |
| --- | --- | --- |
| The trial beside a paused node (111 of `late-rollbacks`, at f8fac4f2) | It paused one of four voters while another, 100 ms after a loss of power, had not recovered. No majority was left, and a first read [waits for one](../../docs/promises.md). | The trial still runs. If it fails, and the other recovered voters were no majority when it began, it is made once more when they are. Nothing excuses a second failure. |
| The record of erased versions (31100290 of `late-rollbacks`) | A full replica had only a block's stamp. The data was overwritten on the others, and those were then given up. The record knew only the newer stamp, and the read found the older. | When a version's last data is erased, the older stamps without data of the same block and layer are recorded with it, from the drives. The error still needs an acceptance, no data anywhere and no later write. |

Someone else checked these two, from the differences. The second trial has no excuse, so the first is as strict. The second excuses only a stamp without data that is older than a version whose last data was erased, in the same block and layer.

A second review, also by reading, finds both corrections justified, and each a little less strict than before:

| Check | Verdict |
| --- | --- |
| The trial beside a paused node | As strict wherever a majority was left. Elsewhere it does not ask whether the first failure was for want of one, so a stall with another cause passes if it does not recur. A voter that never recovers excuses nothing, since the wait for it fails. |
| The record of erased versions | Wider than its row says. "No data anywhere" is tested for the older stamp alone. If a drive with the newer version's data is put back, the older stamp still excuses an error. That needs an accepted loss and no later write. Such stamps also count as lost blocks, so those runs skip the paused node's trial. |

## After the long run at 81323db2

No limit, timing, workload or seed changed. Each of these seeds makes the same run as before, up to the check that failed.

| Check | Why it was wrong | What is as strict now |
| --- | --- | --- |
| The record of writes that both drives lost (300010799 of `second-losses`) | It looked for a last copy only at each rollback. Here an outgoing replica had one, and handed the slot over before either old drive had rejoined. | The drives are also read at a handover. A write counts as gone only if both replicas that stay have lost it, neither has rejoined since, and none of the three new ones has it or a later one. Both must then still rejoin unnoticed. One bad drive excuses nothing, nor does a handover after a rejoin. |
| The right to `force-quorum`, and the trial beside a hung replica (300003898) | A wiped voter's loss was closed once its store was rebuilt, although it had not voted since. Another of the three voters then lost power, and the rule makes them wait. | The trial still runs. Its failure is excused, and the command allowed, only while no majority may vote and one of the waiting voters has never recovered since a fault took its log. A wiped voter that fails to recover beside a majority still fails the run. |
| The record of lost verifiers (300026442) | One entry handed a slot to a verifier's successor and logged that successor's rejoin with an empty drive. The record noted the loss before the wait, and so never joined the two. | The pair is recorded if the successor rejoins in the step in which it inherits the role, and a fault has taken its data. The same two events in separate entries were always allowed. |

## After the review of those

[A review](review-after-81323db2.md) found three checks weaker than those they had replaced. No limit, timing, workload or seed changed.

| Check | What is as strict now | How that was shown |
| --- | --- | --- |
| The trial beside a hung replica | If it stalls while the voters lack a majority after a lost log, the operator forces the quorum, and the whole trial is made again. A second stall fails the run. So does the first, if the voters get on without the command. Such runs are counted (`hung trials repeated`). | Seed 300003898, at 81323db2 with this check, forces the quorum, repeats the trial and passes. |
| The right to `force-quorum` | A voter whose store has been rebuilt gives that right only until it votes, or has run undisturbed beside a majority for four leases. Lost and delayed messages do not stop that clock. The usual timeout would have been longer than most fault phases. | The slowest of 1,079 recoveries took three leases. |
| The check of claims | It works out from the lists of damage, the assignments and the rejoins whether a left-out replica may have a last copy. | The mutant `any_new_replica_may_be_damaged` names too many disks, and this check catches it. |

Checked by a review that had no part in 34be9991, by reading: no seed or mutant was run. The three checks were too weak, as the review says, and each is now stricter than the one it replaces.

- **The hung replica.** A stall no longer ends the trial. Its requests must end, the command must really have been needed, and the second trial has no such excuse.
- **The right to `force-quorum`.** It arises from the same faults, and ends no later. Only the network's random losses and delays leave the clock running: a fault aimed at a link between two running voters
  starts it anew, even one that only delays. So a stuck recovery is still excused unless it has had four quiet leases.
- **The claims.** The condition matches the rule, and no longer calls the function that it checks. It still takes the state's word on which replicas are present and trusted.

## After a slot began to wait for its last good copy

No limit, timing, workload or seed changed.

| Check | Why it was wrong | What is as strict now |
| --- | --- | --- |
| The operator's last resorts (549, 635, 863, 890 and 1126 of `second-losses`) | A slot [waits for a node that is `Out`](../bugs/last-good-copy-is-given-up.md) while both other replicas have lost a block. The node was destroyed, and the operator never removed it, as the manual says to. | The operator removes it, but only if it is gone for good, and both other drives really have the same bad block in one of its slots. Any other wait still fails the run. |
| The same, with [the wider wait](../bugs/out-node-beside-a-stale-replica.md) | A slot now also waits if one drive has the newest version damaged, and the other an older one. | The operator removes the dead node if neither other drive has a good copy of the newest version that they hold. Two bad copies are one such case. This was changed with the fix, before any seed failed. |

Checked by a review that had a part in neither change, by reading: no seed was run. The operator was wrong, since the manual calls for that removal. The condition comes from the drives, and the node's own drive is destroyed, so no check of data is weakened.
The check of liveness is a little weaker than the table says. The operator removes the whole node as soon as one slot has such a block, so a wrong wait for it in another slot would end too.

The operator now waits until the node's other slots have moved. In that form seed 234 of `second-losses` failed, and showed [a bug](../bugs/waiting-moves-hold-up-others.md), which has since been fixed in part.
So one case is still excused, as it was before: a slot whose move has not begun, while enough others are open to reach a bound of the balancer.

### Review

By a review that had no part in that change, from reading. It only adds a condition, so it excuses nothing new. The excuse is somewhat wider than the bug: it counts all open moves, and not those into one node, and takes the bound for moves that are not urgent.
It was left so. A narrower one would have to repeat the balancer's choice of a target.

## After the seeds at e61fb9a5 and 91714674

No workload or seed changed, nor any usual timeout.

| Check | Why it was wrong | What is as strict now |
| --- | --- | --- |
| The wait for the fault phase's requests, before every disk is read through (400074219 of `late-rollbacks`) | It allowed time for pages and moves under the seed's bounds, but none for a guest's slices. | It is extended as the trial beside a hung replica is, by the same code: only to the time that the bounds need for the requests that were pending, and only while the oldest of every disk sends a new piece in each lease. |
| The trial beside a hung replica (410024132 of `late-rollbacks`) | It demanded a read of data that was on no other drive, after an accepted loss in a full cluster. | Every waiting request must be a read of such a block, as the drives show, in a slot with an accepted loss. The replica then answers again, the others must fetch the data, and the whole trial is made again. A second stall fails the run. |
| The same trial (440015702 at 75304a6d) | It looked for that block only in the disk's top layer, and missed one beneath a snapshot. | It looks in the highest layer in which any replica's drive has the block, so a copy that a later write hides excuses nothing. The rest is as above. |

Checked by a review that had no part in 5f1874e5, by reading: no seed was run. Both checks were wrong, and both replacements are as strict.

- **The wait.** It failed steady progress that the seed's own bounds had slowed. The new deadline is fixed before the wait begins, and a disk that stands still for a lease, or cannot be opened, still fails the run.
- **The hung replica.** No system can read data that only a hung drive has. The excuse rests on the drives and on the simulator's own record of accepted losses. It covers no write, and the whole trial must then pass without it.
  The same holds beneath a snapshot (d61bbf53), which was read too. That change goes by the order of the layers and not by stamps, which may differ under a reopened layer, but the second trial still has no excuse.

## After the last seeds were diagnosed

No workload, seed or timeout changed. A run that passed before takes the same course.

| Check | Why it was wrong | What is as strict now |
| --- | --- | --- |
| `EIO` after an accepted loss (510012422) | The operator may give up the last data of a block. The check knew that only of copies that the command discards, and not of a verifier that is `Out` and keeps its copy. | The drives must show that the newest version's data is on such a replica, and that the others have only its stamp. No write may have been acknowledged since the acceptance. The excuse ends when that node returns, unless the slot has moved away by then. |
| The same (490034168 of `late-rollbacks`, at ff773d91) | It knew an erased version by its stamp, and a gateway can give a damaged block a new one. | The new stamp counts only if it is sent as damaged, and the highest stamp below it on any replica is that of an erased version. A later acknowledged write still ends the excuse. |
| The trial beside a paused node (732000878) | It began while a new node was `Up` but had not installed its own join, so two replicas could not serve. | Only if that held when the trial began, it is made once more after the node has installed its join. A second stall fails the run. |

`a_verifier_that_was_given_up_brings_the_last_data_of_a_block_back_unless_it_was_replaced` is the story of the first. `a_last_copy_that_goes_out_after_an_accepted_loss_needs_a_new_acceptance` also looks at status now.

### Review

By a review that had no part in 89268781. The trial beside a paused node is as strict. The other two checks were **not**, and have been tightened as the review asked.

- **A verifier that is `Out`.** The check looked at the drives at the read, or when the slot moved. So it excused an `EIO` even if the cluster had dropped a reachable replica's data after the acceptance.
  It now records at the acceptance which versions have their data on no replica in reach, and excuses only those.
- **A new stamp.** It counted even if a replica still had the data under the older stamp. Now no replica may have that data intact.

A review then checked 114a56cd, and found the check of a new stamp as strict. That of a verifier still had a gap: when the slot moved, it recorded the next write's tag as of the move.
So a write that was acknowledged between the acceptance and the move did not end the excuse. It now records the tag as of the acceptance, which can only excuse less. A review that had no part in that change has read it, and agrees.

## A drive that is put back beside a damaged replica

`a_drive_that_is_put_back_beside_an_untrusted_and_a_damaged_replica_brings_no_orphan_write_with_it` is new, and expected to fail. Its first draft expected that of its own last assertion, but the check of
promise 6 fails before that. It now expects that check's failure, as the story with full lists does.

Checked by a review that had no part in 555ff7bf, by reading. The draft was wrong: it named a later symptom of the same wrong read. Any failure other than one of promise 6 still fails the story, and the older story that shares its body keeps its steps and its assertion.

## Two new stories of known issues

Both are expected to fail, and their first drafts did not reach their cases.

- `a_reconciled_snapshot_has_one_content_although_two_copies_rot_during_a_move` gave two fetches 300 ms to begin. It now waits for them.
- `a_block_that_a_hostile_host_wrote_reads_one_way_on_the_next_host` took the disk over, which settles the block, and forged a block that had an acknowledged write, which the check of promise 2 refuses.
  The host now releases the disk, and forges an unwritten block. The check of promise 6 sees the second answer before the story's own assertion does, so the story expects that.

Checked by a review that had no part in cd422b5e, by reading and by running both: each failed for its stated reason. The drafts were never committed, so they were judged by this account. Both were wrong, and both replacements are as strict.

- **The fetches.** The story fails if they never begin, and it still compares all three copies.
- **The hostile host.** A take-over hides the bug, and a failure of promise 2 is another matter. Any failure but one of promise 6 still fails the story. It shows the bug only for a block that was never written.

## After stand-ins began to finish a reconciliation

`another_host_reads_a_new_snapshot_although_two_of_its_replicas_cannot_reach_each_other` is no longer expected to fail, since [the bug](../bugs/one-link-stalls-new-snapshots.md) is fixed.

### Review

By a review that had no part in the change, from reading. It is stricter. It keeps its link and its limit, tries a second link too, and reads again once the link is mended.

## The full-store trial after an accepted loss

The trial demanded that every read end in a full cluster, unless it had to resolve an orphan write. Two other waits are right, and both follow an accepted loss.

- The disk's reads wait for a reconciliation, which must put each block on two drives. Seeds 200961 of `second-losses` and 101262 of `every-fault` had no room for that.
- A read of a block that is damaged on both holders waits for an old copy, which answers only once they have verified each other. Seed 200920 of `second-losses` had no room for that.

The trial now excuses those two. It goes by its own record of the acceptance and of bit rot, and compares what each drive holds with what it has room for. The reads must still end, and be right, once space is freed.
A first draft excused every request of such a disk. That hid seed 100641 of `late-rollbacks`, in which a fill that did not fit kept a drive with room from its seat. The final check fails that seed, and 101192, on the code from before "Mend three ways in which a fill went wrong".

A third wait needs no accepted loss. In seed 2040822 of `busy-operator` one holder was destroyed while another's seat was vacant, and neither that drive nor the slot's new target had room for the fill. [The known issues](../../docs/known-issues.md#waits-that-are-the-price-of-a-right-answer) list that wait.
The trial excuses it only if every such drive lacks more than it has room for.

## The hung-replica trial after an accepted loss

An accepted loss has the disk's snapshots reconciled again, its reads wait for that, and a reconciliation hears every replica. The trial failed if that was still under way when a replica hung, as in seed 1021050, and 2080317 of `founding`.
It now lets the reconciliation end, and hangs the same replica again. Nothing excuses a second failure.

### Checked by a second reader (model-labelled)

These three changes touch no check of data. They were not as strict about waits:

- `cannot_catch_up` charges 4 KiB for a zeroed block too, so it can excuse a drive that has room.
- The two excuses after an accepted loss cover writes too, although only reads must wait.
- The hung-replica trial forgives any first stall while some waiting disk is being reconciled after a loss.

They have since been tightened:

- `cannot_catch_up` charges only for data where the drive has none.
- The wait for a reconciliation excuses no write of whole blocks, and that for an old copy only requests that need the block's data.
- The hung-replica trial is repeated only if every waiting request is of a disk that has a waiting read, and whose reconciliation must hear the hung replica.

The ownership check also let any revoked key lapse again on a gateway's word that its writer had not written. It now demands that the key had lapsed before, and that no other key's write has been acknowledged since.
At first it counted every write on the links. Two seeds then failed, because the lapsed key's own last write was still being repeated.

## A lost seat in a full cluster

A seed with stand-ins stalled in the trial of a full cluster. Its read had to restamp, because a seat was lost and the two holders had no room to become equal.
That is the listed wait for a drive whose fill does not fit, but `lacks_space` took the wiped drive's answer for the seat's. It now excuses exactly that case. The seed passed with nothing else changed.

## A lost block in the clone of a running disk

A seed failed because a clone read a block as damaged that had rotted on every replica of its origin. The check had noted each disk's origin when it first saw the disk, and such a clone has none until its snapshot is taken. It now looks again.

## Epochs beside slow links

The trials of `steady-load` and `slow-resyncs`, and four stories, made their epochs by removing snapshots. That makes none since disks have revisions. The stories passed without testing anything, and the seeds' count of epochs fell short.
They now change a node's weight by one, and the leader paces that command as it paced those removals. Their loads, limits and assertions are the same.

- The trials keep the snapshots too. Half of the steady loads have no epochs, since that case [found a starved write](../fresh-seeds.md#three-ways-to-starve-a-guest).
- `writes_over_a_slow_link` asks for its first epoch after 50 ms, when it used to remove its first snapshot. We first asked at once, and only 53 of the required 76 writes ended.
  An epoch within half a resend interval of a burst begins no slow start, so the link carried that burst twice in vain. That is still so.
- `frequent_epochs_do_not_put_the_reads_that_wait_for_a_verification_first_again` needs epochs that are not paced. It now changes the node's zone instead of its weight, and still counts over 150 of them.

## Bit rot in a renamed disk

The fault model found a disk by its first name alone. Seed 2601 rotted a base's block on three drives at once, renamed a clone, and read the block there. That `EIO` is right, and the run failed.
The model now knows every name that a disk has had. What it demands of the slot's harms is the same.

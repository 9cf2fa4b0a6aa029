# If both drives that acknowledged a write lose it, the older data is read (open)

[Signed watermarks](../signed-watermarks.md) have since narrowed this to a gateway that dies with the drives.

## How it showed

In the simulator. A and B acknowledge a write that C misses. Both lose power before their next heartbeats, and both drives come back from just before the write. A read returns the older data, with no error.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

Two copies make a write durable, and both are gone. The two drives are unverified, but each verifies the other.

## What was tried

Such a loss is noticed if either drive is behind its note, or behind a watermark that the voters have heard or logged. The slot then waits for the other drive or for the operator.
A blackout used to take what the voters had not logged, which is up to 5 s for each 100 nodes. They now [save what they hear](reverted-host-serves-older-data.md#what-was-tried).
What is left is a write of the last heartbeat interval, and of 0.1 s and two syncs more if the voters lose power too. A heartbeat that no voter's drive has yet is then as good as never sent.

No rule can cure that. Take two runs that are the same up to a moment *t*.

1. A and B acknowledge a write. Before they have sent anything else, they and the gateway lose power. Their drives go back to *t*.
2. The gateway loses power before it sends the write, and so do A and B. Their drives are sound.

Every drive, every memory that survives and every later message is the same in both. In the second run all three replicas are back and intact, so a read must be answered with the older data (promises 1 and 7).
The same answer is stale in the first. An error or a wait in both would make every loss of power on two nodes need an operator, who would know no more.

A gateway that survives has seen the watermarks, and could refuse its own guest. That [was built once](gateway-s-evidence-protects-too-little.md) and taken out: it protects no other host, move or transfer, and cannot bring the data back.
Waiting for the third replica before each acknowledgement would only move the limit to three drives, and would stall writes during every reboot.

### With `accept-loss`

If A's drive goes back to *t* and B's is given up, A and C hold just what they hold in run 2. The operator asks to go on without B, so the same argument holds.
If both drives are wiped, no copy of the write is left at all.

### During a move

Seed 300010799 of `second-losses`, at 81323db2, met the same limit with a third copy. A slot was moving from C to D, and D had been backfilled. A, B and C stored a write, and D refused it.
A and B are a quorum of both the old and the new replicas, so the write was acknowledged. Both lost it unnoticed, and the slot was handed over before either had rejoined. C's copy was then no part of the slot.

If only one of A and B loses the write, the other has it, and is a verifier. For both, we built a last resync from C, in two forms, and kept neither:

1. **A second pass.** Once the log had the backfill, D resynced from C again, if C was present and trusted. The handover waited for a second report. That took about 30 lines, and one more field in the state.
   The story of this case then passed, but only because its write comes before the second pass. We moved the write between that pass and its report: C had it, and the read returned the older data as before.
   So the gap only moved. Seven other stories failed too. One counts the log's bytes for each move, one a slow resync's progress, and five waited in vain for a step of a move. We did not look into how many of those only assume a single report.
2. **The same, and C refuses writes from the first report on,** so that the second pass misses nothing that C has. A and B then acknowledged the write alone, and the read returned the older data again.
   And with A killed during the second pass, a write stalled that the first form had let through.

We ran no seeds with either. Nor did we build a resync after the handover, for which C would have to stay a verifier of a slot that it has left.
No form can cure the limit: the write is acknowledged just the same if its message to C is lost, and that is run 1 above.

## Cost

That of the voters' notes. More rollbacks in a blackout are noticed, and a drive that is known to have lost data verifies no other. So its slots then wait for the operator,
even if it is the only one. Before, a single drive that lost only its last seconds passed for sound, and was repaired by the others.

## Test

`older_data_is_read_if_both_drives_that_acknowledged_a_write_lose_it_unnoticed` and `older_data_is_read_if_both_replicas_that_stay_lose_a_write_unnoticed_just_before_a_handover`, which are expected to fail.
`right_although_one_replica_that_stays_loses_a_write_just_before_a_handover` passes. The simulator proves such runs from the drives, and counts them apart.
`no_older_data_is_read_when_both_drives_lose_a_write_in_a_blackout_before_its_watermarks_are_logged` passes, and fails without the notes.
Also expected to fail, where the operator accepts the loss of one such drive or of both: `right_although_one_drive_loses_a_write_and_the_operator_gives_up_the_other` and `a_write_outlasts_the_loss_of_both_drives_that_acknowledged_it`.

## Later

An independent review pointed out that the proof needs the gateway to die. A gateway that survives now [remembers its writes](../floors.md), and fails their blocks. That also covers `accept-loss` and `recovery whole-copies accept`.
The stories are in `old_drives/floors.rs`. The expected failures now end the gateway too, which is run 1 above.

A gateway that still has the disk now [logs what is missing](../floors.md#logged-floors), so other hosts fail those blocks too: `another_host_does_not_read_the_data_before_such_a_write_while_its_gateway_runs`.
If it is cut off until its disk is taken over, the others cannot tell it from a dead one, and the proof holds.

### A trace before each parting

The proof does not cover a disk that is closed, migrated or sealed between the write and its drives' next heartbeat. A gateway may log no floor for a layer that it can no longer write.

Before it seals or detaches a disk, the gateway now sends `AwaitHeartbeat` to the drives of its last writes. Each answers once the voters have heard its watermark. Two answers from a slot suffice, so no single fault holds that up.
The loss is then noticed, and the slot waits for the operator. If two holders have stopped, or are silent for half a second, the gateway logs the floors of its newest 48 such writes instead.

A forced quorum no longer voids floors. Whatever it gives up takes an `accept-loss`, which does.

| Trial | Result |
| --- | --- |
| Await heartbeats at every close. | Built in c952937e. A script that wrote, closed and removed 150 disks used up the nodes' allowance of early heartbeats. 79 removals were refused as "in use", against none before, and 150 reopenings took 10.2 s, against 2.2 s. |
| At a plain close, await them only if a replica may lack a write. | Chosen. No removal was refused, and the reopenings took 2.5 s. 150 snapshots took 4.7 s, against 3.6 s. The earlier figures are of an optimised build, the later ones of a debug build, all on a busy machine. |
| Keep the disk until its stalled slot is back, if over 48 writes are in doubt. | Built in 8e4a3e68, and removed. After two plain kills, a sound disk with 60 earlier writes was not released for as long as they were down. That would stop migrations and snapshots in every such outage. |
| Let a former writer log floors. | Not built. A host that is broken into could then spoil any snapshot that it had ever written. |

The stories that end with `just_after_its_disk_was_closed`, `just_after_a_snapshot`, `a_migration_or_its_gateway_s_stop` and `sealed_while_both_drives_were_down` show this, and so does `the_floor_of_such_a_write_outlasts_a_forced_quorum`.

That left five cases open. [A later fix](last-writes-leave-no-trace.md) has brought the third trial back, and a part of the first.

A take-over gives the former gateway no time for any of this. Afterwards an honest one and one that is broken into send the same floors, and the drives look the same.
To believe them would let an evicted host spoil the disk, so neither counts.

A blackout that takes the voters within 0.1 s of the parting loses what they have heard, as above.

### Both drives are wiped

`a_write_is_lost_with_both_drives_that_acknowledged_it` is an expected failure again. No copy of that write is left, so nothing can bring it back. The loss is loud: the slot stalls, and `accept-loss` cuts its guests off.

The third drive may then show a write that a read had gone without. These two runs leave the same drives and the same log:

1. Only C stores a write, and its gateway dies. C stops. A read on another host returns the older data. That host restarts, and A and B are wiped.
2. A and C acknowledge the write, and its gateway dies. C stops. A read on another host returns the write. That host restarts, and A and B are wiped.

C has only the newer data, which the second run must return. `an_orphan_write_that_a_read_went_without_does_not_show_after_an_accepted_loss` is the first run without that restart, and is expected to fail.

The same goes for a snapshot. A higher stamp on a drive that `accept-loss` merges may be a forged orphan, or an acknowledged write that the unverified holder has lost. The drives and the log are the same.
`a_snapshot_has_one_content_after_the_operator_has_given_up_one_of_two_holders` and `a_snapshot_has_one_content_after_a_holder_is_given_up_beside_a_forced_quorum` are expected to fail.

A drive that was given up may return with the write. But `accept-loss` promises never to use it again, and a new guest may have read the older data, which must not change under it.
So `a_holder_that_was_given_up_brings_the_last_data_of_a_block_back` is expected to fail, and the story before it demands the opposite.

### Errors until a recovery

An error is right in all those runs. We built it in two forms, as a floor over a lost slot's objects that `disk recover` ends, and kept neither. Each ran against 440 stories about losses.

| Form | Result |
| --- | --- |
| Only slots with no holder left (ae4978eb). | It failed the orphan. But the wiped write and the wiped only copy still read as older data and zeroes, since a holder that lacked them was left. 12 other stories got errors for sound blocks. |
| Every lost slot (ca8a06bb). | The six expected failures about `accept-loss` ended otherwise, and so did 30 other stories, nearly all with `EIO` where they demand data. |

Nothing says which blocks are lost, so the second form fails an eighth or more of each 64 GiB that uses the slot, and of all its snapshots and clones. That includes a whole last copy, which `accept-loss` promises to serve.
The only way on is `disk recover`, after which the very same data is read. So it adds a second confirmation of what the operator has just confirmed for a list of disks, and breaks every script that follows the runbook.

We weighed both again under the rule that a cost in availability is accepted, and ran nothing new. Neither comes back:

- The first form does not cure the wiped write.
- Both break the documented use. Step 4 of `DATA_LOST` in release 0.2.0 has the operator check the file systems, restart the guests and make full backups, and each of those would fail on sound blocks.
- The second also breaks the promise that `force-quorum` with sound drives loses nothing, since its `accept-loss` can count a whole slot as lost.

### Keeping a given-up copy

A given-up drive that returns erases its copy, or is filled over it. In the trial 13abb847, a drive neither deleted nor filled a copy from before the slot's accepted loss. It then kept the only copy of a write.
But 22 of 237 seeds failed: moves into such a drive never ended, removed nodes never left, and copies stayed for good. The state does not say which drives were given up, so those that had stayed kept theirs too.

A store has one copy of a slot, so it cannot both keep that and take the seat, and in a cluster of three the slot would stay at two copies. A cure needs that record and a command that ends the wait, which we did not build.
`a_holder_that_was_given_up_keeps_the_last_data_of_a_block_when_it_returns` is expected to fail.

## Check of the proof

An independent review (model-labelled, by reading) has checked the three proofs: they hold if no copy is left, or if the host that wrote or read the block has lost its memory. They do not cover [an orderly parting](#a-trace-before-each-parting), a given-up drive that returns with the write, or a reader's gateway that still runs.

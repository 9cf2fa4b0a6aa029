# Signed watermarks: a gateway's proof of how far a drive had come

## The problem

Two drives can [lose a write before any voter has heard of it](bugs/both-drives-lose-a-write.md). Its gateway then logs a [floor](floors.md), but only while it has the disk. Six expected failures showed older data although the gateway had known better.
It had been fenced, had stopped with no room for floors, or had closed or snapshotted the disk just before a blackout. We then found two more cases: it stops while another write stalls, or it dies while it waits for the two drives.

The gateway has seen each drive's watermark in its answers, and that is all that the voters need. But they trust no gateway, and a false watermark would cost a sound drive all its seats.

## The design

A drive signs the watermark in its answer to each write, with the key that only nodes have. The gateway keeps the highest of each drive and boot. A voter checks the signatures before it takes the event.

| When | The gateway | and the state |
| --- | --- | --- |
| It seals, detaches or loses a disk, or stops with one that is stalled. | logs the watermarks of that disk's last writes. | raises the logged watermarks, so that the rejoin rule does the rest: the slot stalls with `DATA_LOST`. |
| Two drives of such writes have stopped, and their slot is stalled. | *deposits* them, and withdraws them after its floor check. | counts them only if the gateway's process ends. |
| Either comes after the drive has rejoined. | does the same. | compares them with that rejoin. If the drive had gone back, and so had another of the slot or one was given up, it marks the slot's disks. |

The gateway leaves out the writes that it has looked for, those that logged floors cover, and those that are two leases old and were heard. So every case that gave `EIO` for just the lost blocks still does.

## Options

| Option | Verdict |
| --- | --- |
| Believe a former writer without a signature, and only warn. | Not built. It needs no change of the protocol, but can never keep a stale read from happening. |
| Send the watermark to the drive, as a vouch does. | Not built. A gateway that stops is gone before the drive is back. |
| Log the watermarks as soon as two drives have stopped. | Tried, in "Try logging the watermarks as soon as two drives of a slot have stopped". It needs no deposits. But 4 of 210 stories about old drives failed: a gateway that lives can fail just the lost blocks, and now all slots of both drives waited for an operator. |
| Log them after a delay of some leases. | Not built. It would pass those stories, and miss a gateway that outlives the drives by seconds, as on another battery. |
| Deposit them. | Chosen. It costs two events and one table. |
| Treat a drive as behind when a late watermark refutes it. | Not built. It has taken writes since, and may have been verified. One old drive beside one reboot would then need an operator. |
| Let the watermarks replace the heartbeats and floors at a parting. | Not built. That would delete a mechanism once format 3 is gone, and the wait for two silent drives. But those cases would stall whole slots, where they now fail single blocks. |

## A wrong guess

We first logged the watermarks whenever an attachment ended. But a gateway that was merely reported gone keeps its guest, attaches the disk again and can still log floors. `the_floor_of_such_a_write_outlasts_a_forced_quorum` then stalled.
An owner now logs them only if it has missed a seal.

## Cost

Each answer to a write has 8 more bytes, and takes one SipHash of 30 bytes. That took 38 ns in a loop of 50 million, in three runs on a busy machine. Reads cost nothing more.

A close or a snapshot within two leases of a write adds one event for each 24 drives that were written, with about 27 bytes for each drive, by arithmetic. Nothing waits for it.
We have not measured a night of snapshots of busy disks with that, nor the deposits of a large blackout that spares the gateways.

A single drive that has gone back is now noticed more often. It then loses its seats and is filled again, as when the voters have heard it.

## What remains

**The gateway dies with the drives.** Take two runs that are the same until a moment *t*. In one, A and B acknowledge a write. Before they or the gateway have sent anything else, all three lose power, and the drives go back to *t*. In the other, the three lose power before the write is sent, and the drives are sound.
Everything that survives is the same in both runs. The second must be served, so the first reads older data. No design avoids that, short of a third party's answer to every write, which only moves the limit to that party.

Ours at first had a far longer window than the proof, since the gateway deposited only once the drives were reported gone, which takes a lease. It now deposits once two holders are suspects, after about a second.
A deposit for each busy disk would crowd the log in a false alarm, with two events for each of thousands of disks. But a drive's watermark covers all disks. So a worker makes [one deposit for all](../core/quorum-io/src/quorum/early_deposit.rs), at most once in a lease, and none while over 24 nodes are suspects.
That bounds a false alarm at two events for each worker and lease, by construction; we have not measured it at scale. The rest of the window is the price of that bound, and of not depositing for every slow answer.
The stories are `a_lost_write_is_noticed_although_its_gateway_dies_before_both_drives_are_reported_gone` and `a_false_alarm_about_two_drives_costs_one_deposit_however_many_disks_are_busy`.

**The gateway is cut off, and loses its disk.** Until it is back, the others cannot tell it from a dead one, so they may read older data. It then reports the loss.
That report at first missed a slot that had left one of the two drives meanwhile, and a drive that had had four more unproven rejoins. A history of every drive's slots would take millions of entries after a large blackout, so we did not build one.
Instead the report names its disk. The state marks that disk if one of its drives has gone back beside any other, or if it can no longer judge a drive. That can mark a sound disk, but only one whose gateway was cut off while a drive was removed or lost power five times.

The state at first took the name only from a host that may read the disk or is barred from it, or any gateway could mark every disk. That was both too few and too many: it missed a private disk whose token was merely removed, and let any gateway mark any disk that is open to all.
Each disk now lists the hosts whose attachments have ended without their word, and only those and the present one may name it. An orderly close or migration adds nobody, so the list stays short. It is never cleared, since a host may stay cut off for any time.
A hostile host on that list can still raise a false mark. It sends what an honest one would send after a true loss, and the drive that could refute it is forgotten. Having the drives sign each disk's id would not help against it, since it has written that disk.
The tests are `status_names_a_private_disk_although_its_gateway_has_lost_it_with_a_token_and_is_not_barred` and `a_gateway_can_have_a_disk_marked_by_naming_it_only_if_that_was_taken_from_it`. Both failed under the first rule.

**The order of two proposals.** The watermarks go ahead of the event that seals or detaches the disk, usually in one message. If the network loses that message, a blackout before its repeat takes them.
That is the first proof again, with a later *t*: let the network drop whatever the gateway and the two drives have sent that depends on the write. The survivors then have what they would have without it, under any design.
A design could only keep the seal or the detachment from overtaking, at the price of one more commit in each snapshot's pause. The disk would read older data all the same.

## Test

The stories are in `old_drives/signed_watermarks.rs`, and each rule has a mutant.

We also staged it once on seven real nodes with a lease of 20 s. Two drives acknowledged a write and lost power, the disk was taken over, its gateway was killed, and both stores came back from before the write.
Status then showed `DATA_LOST`. With release 0.3.0 it showed no loss.

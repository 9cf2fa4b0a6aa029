# Waits beside a hung replica

Of a million fresh seeds at `e98529f`, fifteen failed with "I/O waited for a node to be reported gone". None gave a wrong
answer. They have four causes. Six more failed among 300,000 seeds at `dff9497`, from two of those causes. Three causes are fixed with no change to a check, and the fourth was the check's own.

## An owner and a caretaker replaced each other for ever (fixed)

Seeds 100720364 and 100457922. A node was reported gone just as its replica hung, so it could not return, but its gateway
still served a guest. A snapshot was pending, so a caretaker adopted the disk. The owner attached again, and the caretaker
adopted again, every few milliseconds: over 4,000 log entries in 30 s. The guest's request never ended.

- **The owner waits for the caretaker to finish.** This was tried first, and both seeds still failed. The caretaker's sweep
  must hear every replica, including the hung one, so the guest waited just as long.
- **The caretaker backs off** for four leases after the owner has taken the disk back. This was chosen, and both seeds pass.
  It cannot stay away for good: if the owner then dies, no second report says so, and the snapshot would stay pending.

While the owner stays reported gone, each new adoption restarts the sweep. A sweep that takes over four leases therefore
ends only when the owner is live again or dead, and the snapshot waits for that. The guest does not.

## Requests wait behind one that waits for verification (fixed)

After a blackout, a read of a slot with an unverified copy waits for that copy's verifier, as promise 7 says. In eleven seeds the
verifier was the hung replica. The check excuses requests that touch such a slot, but the same disk also had requests for other
slots, which the gateway had not started:

| They waited | Seeds | Evidence |
| --- | --- | --- |
| In the scheduler, because the stalled requests filled the disk's window | 100925020, 100458705, 100360717, 100674099, 100576420, 100449423 | The gateway's state showed 1 to 8 waiting jobs. The window was 2 or 4, where the default is 8 with a spare of 1,024. |
| For a drain, which waits for the stalled request | 100347213, 100686117, 100006334 | The attachment was `Draining`, with deferred requests. |
| Probably in the scheduler | 100359773, 100171227 | The same pattern of requests and a window of 2, but the gateway's state was not inspected. The back-off changes these runs so that they pass, which is no fix. |

So a wait for one slot spread to its whole disk. The drain did so at any tuning. At `dff9497`, seeds 200017797, 200134693 and 200203479 had
3 to 7 jobs in the scheduler, and in 200174797 the disk was draining.

The gateway now finds the operations that have *stalled*, and those that wait for their locks. They leave the scheduler's window, and
a snapshot's drain holds back no I/O until none is left. Only this option was built. The others were rejected on paper:

- **Excuse the queued requests in the check.** The wait for a verifier can last until an operator comes, and the other slots need not share it.
- **Call a piece stalled once it is old.** On overloaded nodes every piece is old, so the window would open just when it is needed. And a
  long read would cost that age once for each window of its slices. The gateway instead asks whether the replicas that may still answer can end the operation.
- **Give each stalled slot a window of its own.** That bounds the burst when the replica returns, but writes to the slot, which need no verifier, would queue behind its reads.
  The burst is bounded by the disk's share of the gateway's memory, and by each link's window.
- **Withdraw stalled reads from the drain, and take the snapshot.** A write that has been sent cannot be withdrawn (R5), so postponing the drain is needed anyway.

The search runs every 25 ms, and only while a piece waits in the scheduler or a disk drains. A request that starts at once pays two comparisons.
With the default spare full of small reads, one search took 0.27 to 0.36 ms, or just over 1% of the worker's time. That was in the simulator, with debug assertions, on an overloaded machine.

The drain for a switch-over or a close still waits for a stalled operation, and the disk's next host waits with it. Postponing that drain would not help
the next host. Withdrawing stalled reads would, and has not been built.

## A slow write that never stood still (the check was wrong)

Seed 100726847. The scheduler cut large writes into slices of one block, and the drive took 12.5 ms for each. The trace shows 120 blocks
written every 1.6 s until the 60 leases were over. The trial with a paused node allows for the seed's bounds (`time_to_serve`), and the trial with a hung
replica did not. [It now does](wrong-checks.md).

## A second replica had no lease (fixed)

Seed 100889737. The storm had blocked heartbeats for about a lease, and the trial paused n3 at the instant that it ended, because the state
still showed n1 and n3 as `Up`. n1 refused every request with `NotServing` for the trial's half a lease, so only one replica was available, which is a wait
by promise 4. The trial is repeated only if a second node leaves, not if its lease has lapsed.

Seeds 200169990 and 200188814 showed why no lease came within that time. Every answer from the running voter had `renews_lease: false`. That voter had
reported the node silent, and waited until every voter had heard the report withdrawn, or for half a lease. The paused node was a voter. So I/O did wait for it, and the check was right.

That rule keeps a node from being reported gone although its lease never ran out. It protects nothing once the lease has run out, so such a node now
counts the answer. The node decides this itself, because a voter cannot know what the other voters have granted.

## How the fixes were checked

A new timer changes a seed's run, so a seed that passes proves little. A scratch build switched both fixes on only when the storm ended. For all six seeds of
`dff9497`, its trace was identical to the failing one up to that moment, and the seed passed. The same patch on `e98529f` did the same for the eleven
seeds in the table above, and for 100889737.

## A gateway that minded a rollback for ever (fixed)

Seeds 200285698 and 200295033 at `dff9497`. A node's gateway saw a rollback while it was the caretaker of a disk, and gave the disk back. The replica that it
required then left the slot. In the first seed the replica that had merged from that one left too. In the second the replicas restarted, and forgot their merges, before they had told this gateway.
So the requirement could never be met, and the node reported `ROLLBACK_SEEN` although no guest of its host had used the disk.

A caretaker now forgets its evidence when it gives the disk back. To forget it for every closed disk would be simpler, but a guest that reconnects would then get the stale read
that its gateway had held back.

## A gateway overloaded the two replicas that were left (fixed)

Three seeds at `10b6bd8`. No request waited for the hung replica itself.

- **A backlog that fed itself** (400013240 and 400281172). Several hundred one-block reads were under way, and the drives were slow. The gateway sent each read again
  while it was still in the replica's queue, faster than the replica could serve them. A replica answers a ping ahead of its queue, and the gateway took that answer
  to mean that all earlier requests were lost. It ignored the answers to those, and sent them all again. In the first seed, after 30 s, the replicas were answering requests that were
  over 5,000 ids old.
- **One dropped request opened the window** (400127750). The gateway took a sound replica for silent, because a request that the storm had dropped was still unanswered. A ping mended that 52 ms later.
  But with the paused node that made two silent replicas, so the write counted as stalled, and all its 128 slices started at once.

| Option | Verdict |
| --- | --- |
| Wait longer before sending again | Not built. It only moves the length of the queue at which this begins, and delays every request that really was lost. |
| Pace the pieces that have stalled when their replica returns | Not built. Many disks together can make the same backlog with no stall. |
| **Send nothing again while the replica is giving slow answers to requests of about that age or older** | Chosen. A lost request is sent again once the queue has passed it, or the slow answers have stopped. |
| **Count the answer to a request that was taken for lost** | Chosen too, so that an operation ends even behind a queue that is longer than the gateway's patience. The gateway remembers 16,384 such requests. The round still checks the epoch, and that it asked the question. |
| **Call an operation stalled only once the replica has also failed a ping** | Chosen too. |

A prompt answer costs one more comparison. In a story with 500 reads, one hung replica and slow drives, a replica served 1,721 reads without these rules.
A scratch build switched the rules on only when the storm ended. All three seeds still failed with the switch off, and passed with it on.

# Stalls after the faults had stopped

Nine of a million fresh seeds, at commit `e98529f`, stalled after their faults had stopped. None gave a wrong answer.
Five showed three bugs in the gateway, and two a bug in the store. All are fixed. In the other two [the simulated operator was wrong](wrong-checks.md).

## In the gateway

Each has a story, which was seen to fail before its fix.

**A rollback outlived its disk** (100986457, 100505252, 100084418). A gateway that has seen a rollback notes the slots
that need a merge. It dropped unused slots only in a new epoch, and removing a disk makes none. So it reported
`ROLLBACK_SEEN` for slots that no replica held. It now drops them with every view.

**A read outlived its generation** (100097304). Reads at a migration's destination take no lock and need no attachment,
so the gateway forgot the disk when the last client closed. Nothing then ended those reads with their generation, and it
sent them again after every refusal. It now keeps the disk until they have ended. Failing them at the close would have been
simpler, but a client that has closed is still owed its answers.

**A read waited like a discard** (100075138). A read of unwritten blocks on an unswept disk did not hear the third replica, and
so had to write zeroes to settle them. The stores took that for a discard and answered `AwaitsSpace` in place of `Full`. The
read therefore never asked for the reserve, and never started again, although the disk was swept within a second. While it
only asks for room, such a write now treats the two refusals alike. No data has been sent at that stage.

## A ruined store reported its loss twice

Seeds 100675027 and 100814167. A wiped node's return was logged, and a blackout followed before its store had committed anything.
Its second return counted as a second loss of all its data. Another replica of the slot was still catching up, so the third needed the wiped node
as its verifier, and the slot was lost until `accept-loss`, although two copies were intact.

We first blamed the mark of 0, and thought that the cluster could not trust it. That was wrong: the mark matched the logged one, and a blank drive
already came through this. The arrival said `lost: All`. Formatting had been interrupted after the label, so the next start found a ruined store. That
started again under a new id, *and* listed every slot as lost until its first commit. Seed 200147880 at `dff9497` had the same cause:
a new node, whose formatting had run out of space, was given slots, restarted, and was distrusted for them.

| Option | Verdict |
| --- | --- |
| Log that a return has been committed, before the node acknowledges any write. | Not built. It adds an entry and a wait to every return. |
| Have the cluster ignore the losses of a store whose mark is 0. | Unsafe. Rot that takes a store's first commit leaves the same mark, and then that list is the only evidence. |
| **List no losses in a store that has a new id.** | Chosen. The id already makes the cluster distrust every slot, once, so the store is now just like a wiped one. |

A scratch build applied the fix to that one store alone. Each of the three seeds then repeated its trace up to that store's first arrival, went through
the same restart, and passed. Two stories failed before the fix.

A store that keeps its id and has lost stamps to rot still reports that at each start until it has committed a return. A blackout just then, while the third replica
is behind, still needs `accept-loss`. No seed has shown that, and we have not changed it.

## Three later seeds

These failed at `54b9de7`. We applied each cure to that commit alone, so that the seed repeated its events up to the failure, and saw it pass from there.

| Seed | Cause | Cure |
| --- | --- | --- |
| 311321399 | After a rollback, a gateway needed a replica that had been destroyed. The stores were full, so that replica kept the slot, and the simulated operator waited for a move. | Already made in `4cdab1e`: the operator restarts the gateway, as the runbook says. |
| 311486553 | A full replica had two blocks' stamps without their data. The other drives were wiped and the loss was accepted, so `EIO` was the true answer. | Already made in `270077e`: the check knows that cause. |
| 310060029 | A bug in the gateway's report, described below. | The gateway goes on naming the first rollback. |

**A second rollback hid the first** (310060029). After a rollback of n3, a gateway needed n1, which left the slot and was later filled anew. The gateway rightly
waited for an operator. Then n4 was rolled back, and the record of that replaced the first. `ROLLBACK_SEEN` now named n4, whose slots had all their replicas,
so the operator had no reason to restart the gateway. We could have taught the simulated operator to ignore the name, but a real one has only that name to go by.

**A refilled replica that left again ended the wait.** No seed showed this. We suspected it while reading the same code, and a story returned a stale read. The gateway ignored a merge
from a refilled replica only while its view showed that replica in the slot. After a second move it took the same merge for one from the original copy.

| Option | Verdict |
| --- | --- |
| The gateway remembers that it saw the replica refilled. | Not built. A gateway that is cut off may never install such a view. A second story covers that. |
| The question names the source's tenure of each slot. | Not built. Tenures differ from slot to slot, and one question covers up to 4,096 slots. |
| **The question names an epoch in which the source had the copy.** | Chosen. The replica that merged records the source's tenure, and compares the two. Reads and writes carry nothing new. |

## Disks that were never swept, and a node that never joined

These failed at `10b6bd8`. In the first four a slot was lost, because a copy waited for a verifier that had lost its data, and the simulated operator did not accept
the loss. We first suspected that the sweep could no longer bury a lone write, or that nobody opened the disk. Neither played a part.

| Seeds | Cause | Cure |
| --- | --- | --- |
| 400013270, 400128554, 400169516 | A voter had had only one or two heartbeats of a node that then restarted, so it rightly did not vouch for the drive. The simulator still expected one heartbeat to suffice. | The simulator counts three, as [the voters do](old-drives.md). Its operator then accepts the loss. |
| 400011546 | The node had its own mark logged, and was killed 28 ms later. That mark was newer than its last heartbeat, so both voters took their memory of it for outdated. | Voters compare their memory with the last logged mark that was not the node's own proposal. |
| 400090170 | Two nodes were cut off until the only member among their contacts had been removed. The other members knew their addresses, but nobody called them. | The leader calls one of its contacts that is not a member every 2 s. |
| 400260588 | A long read took 67 s, because the gateway sent its pieces again faster than the replicas served them. The copies were still being merged when the time ran out. | It is the same bug as in other seeds' endless reads, and is fixed with them. |

**The first three were the check's fault.** A voter that was cut off from a node, and then gets one heartbeat, cannot tell that from a heartbeat that outlived a blackout. Trusting it had given
stale reads. An echo of the voter's answer would not help either, since a first heartbeat has no answer to echo. The price is that such a restart needs `accept-loss`
if one other replica is behind and the third has lost its data.

With the corrected check alone, 400011546 still failed. With its own cure it repeated its events up to that node's arrival, which then said that the node was remembered, and passed.

| Option for 400011546 | Verdict |
| --- | --- |
| Voters no longer compare their memory with the logged mark. | Not built. That comparison also rejects delayed heartbeats that are older than the log. |
| A voter that once remembered a process does so for good. | Not built. A restarted voter may judge delayed heartbeats by a log that it has yet to catch up on. |
| **The state keeps the mark that the node's own proposal replaced.** | Chosen. Voters judge as they did before nodes proposed marks. The drive is still checked against the newer mark. |

A node that no member lists, and whose own contacts are all gone, still needs an operator to give it another contact.

## Seven reads that never ended

These failed at `10b6bd8`. We suspected the new rules on burial and on lost verifiers. Neither was the cause.

**Five were a backlog of resent reads** (400042002, 400089748, 400094704, 400157105, 400279189). Answers took up to 62 s, and came after the gateway had taken their requests
for lost. [The trials with a hung replica](hung-replica-trials.md) met the same fault, and describe the fix. A scratch build switched that fix on only when the faults stopped.
All five seeds failed as before with the switch off, and passed with it on.

**In two, a slot was lost needlessly** (400019878, 400030659). A voter was restarted just after another had begun to hear it: that one had returned with a blank drive in the first seed, and had just become a voter
in the second. It had handled two heartbeats or one, and [it takes three](old-drives.md) to vouch for a drive. So the intact copy was unverified. Its verifier had been wiped, or was wiped next,
and the slot needed `accept-loss`. The simulated operator refused, because it saw no reason for the wait.

| Option | Verdict |
| --- | --- |
| Let the simulator allow the wait when fewer than three heartbeats were delivered. | Done for other seeds, but not enough. The second seed then passed by accepting the loss. The first still failed, because a node that has no state yet drops the heartbeats that it is delivered. |
| Put the sender's epoch in every heartbeat. | Not built. It would cover nodes that are not voters too, but changes the layout. Such a node has every voter to ask, so one new voter does not decide. |
| **Count a voter's heartbeat at once if its log already holds the listener's return.** | Chosen. That heartbeat was sent after the listener started, which is what three heartbeats only suggest. It already names the end of its sender's log. |

Each seed then repeated its events up to the arrival, which was now remembered, and passed with no operator. One story fails without the rule, and another if the rule accepts an earlier entry.

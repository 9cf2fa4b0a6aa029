**Superseded in part by [one writer](one-writer.md) and [a full cluster](full-cluster.md).** The quorums hold, but nobody knocks to open a disk, and a write secures its space first.

# The replication protocol

**Problem.** Serve a disk while one of three holders stops, dies, hangs or limps, with no pause that a guest notices.
Ceph with one zone paused stalled every disk for 28.8 s in the measurements that started this project, because a write
waits for all copies until the failure is declared.

**Choice.** The gateway numbers the writes, any two holders acknowledge, and a read asks two (rules R4 to R8 in
[docs/design.md](../docs/design.md)). It is the single-writer register of Attiya, Bar-Noy and Dolev, per 4 KiB block,
with epochs for reconfiguration. The rules came with a small model of one block. What follows is what had to be decided
beyond it.

## A read may not trust what its gateway remembers

My first guess was that the lock makes write-backs needless within a generation: every earlier write of that block was
acknowledged, so the higher of any two answers is right. Replaying the model's counterexample showed why not. A fenced
gateway, still in an old epoch, reads from the two holders that a slot has *left*. They agree with its memory and know
nothing of the new generation. Only a write quorum is sure to meet a node that does. So a read counts nothing but its own
answers, and in a move it needs two of the new holders as well.

The same trace shows where the shortcut does hold. A sealed layer has no later writer to miss, and was drained and swept,
so reads of snapshots take the higher of two answers and never write.

## Reads share a block's lock, unless the disk is unswept

The rule was one operation on a block at a time. With skewed traffic that caps a hot block at one read per round trip.
Two reads only endanger each other if one may draw a stamp (the rewrite of R8): then they could settle on different
values. On a swept disk a read at most writes back a stamp that exists, which commutes. So reads take a shared lock there,
and an exclusive one otherwise. The simulator runs overlapping reads of hot blocks against promise 6.

## Failing a write

A write that is simply dropped may surface later, and make two reads disagree. So a full cluster does not fail a write
directly. The gateway attaches the disk anew, which makes it unswept, and fails the write once that is installed. Other
operations under way start again under the new generation, in their order, with new stamps and new locks. Keeping their
locks would have been wrong: shared ones, granted while the disk was swept, would now guard reads that can rewrite.

## Block status never writes

Status is a read, so by R8 it would have to rewrite what it cannot hear every holder about: for a 50 GB disk with one node
away, 13 million zero stamps to answer one `qemu-img map`. But NBD allows "may hold data" for any block. So status says
"zero" only where a read would need no write, and "data" elsewhere.

## The sweep goes by digests

Asking every holder for every object's stamps is 38,400 requests for a 50 GB disk, and a gateway restart leaves all its
disks unswept. The sweep first lists object digests slot by slot (48 requests for a disk that is nearly empty, about 200
for a full one), and looks only into objects that differ. It takes no lock until it has something to rewrite.

## Who has the disk? Ask through the log

Opening a disk that another gateway holds should be refused at once if that gateway is alive, and should succeed after a
lease if it is dead. The opener cannot tell which.

- *Refuse at once:* a VM restarted on another host just after a crash fails to open its disk.
- *Always wait a lease:* every honest refusal takes 5 s or more.
- *Knock (chosen):* the opener orders a `Knock`. A live holder with a client answers `Keep`, and the opener is refused,
  by name. A dead one answers nothing, is reported gone, and the open succeeds. No timing is guessed. The holder waits
  0.4 s before it answers, because a client that moves between gateways opens at one as it closes at the other.

## Lateness belongs to the link

A timer for each request would cost a tree insertion for every I/O. Request ids rise with time, so the table of
unanswered requests is already sorted by age, and one cursor marks how many are overdue. The delay is the usual latency
plus four deviations, at least 1 ms. Samples are clamped to twice the delay: unclamped, one pause teaches the gateway that
pauses are normal; dropped, it can never learn of a real slowdown. A holder that was late is avoided for four times as
long, which is what keeps reads off a node that runs a tenth of the time.

A resend does not cancel the request before it. If it did, a store that takes longer than the timeout would never be heard.

## A full cluster must stay readable

An audit found reads failing with ENOSPC on a full cluster with every node up. A refused write still lands on a holder
that has room. The next read, or the sweep, found it there and wrote it back into the other holders' reserve, which
nothing refills; so the reserve only put the failure off. Now a read whose remedy meets a full holder starts again, and
*buries* a winner that only one of all the holders has, by rewriting the value before it. That needs no new space. It is
not the first choice, because the lone copy could be the survivor of an acknowledged write whose other copy was rolled
back too little to notice. My first test of this passed without the fix, as it had failed to give one node more room.

**Still open, then.** The audit's `full_stores` kills a zone of a full cluster, and after its return reads still fail. With a
trace of each such read, 4 runs of 5 failed, and all 32 failed reads had heard only two holders. The usual picture was
1 MiB on the roomy holder, and nothing on a full one. Burial needs the third answer, and there are two reasons why it
does not come:

- A returned holder must merge the object first (R9), the refused write included, and has no room for it.
- The read does not wait for a third holder that is late, and one that is merging is late.

Another suspect, that a remedy is refused whole although each of its blocks has room on two holders, caused none of the 32.

As an experiment, a holder answered without merging when the merge did not fit. Then 3 runs of 6 failed, with 6 reads,
all again short of the third answer. Waiting for it as well would probably end them, but I did not keep the change. To a
reader, a refused write looks just like an acknowledged one whose second holder came back from a slightly old disk. R9
is what saves that write, and burying it would trade an error that passes for a loss that does not. Waiting alone would
turn the error into a hang. Only the gateway that saw the refusal can tell the two apart, so the way forward is for it
to bury its own write before it reports `ENOSPC`, from the holders' stamps as they are.

That turned out to be the smaller half of [the cure](full-cluster.md).

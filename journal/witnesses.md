**Superseded by [voter recovery](voter-recovery.md).** That entry says why attestation was removed.

# Witnesses: being sure of another seat's disk

*4 January 2027. It changes R3, and sharpens R2 and R10. Tests named here are in `core/group/tests`.*

## The problem

Two of three seats are killed, and one comes back. I/O should resume with no operator, so the third seat, the *witness*,
vouches for the disk of the one that is back. In 2 of 1,100,000 simulated runs it vouched for an old disk, and there were two
histories. It knew the mark from the last heartbeat that it had got, and it trusted that mark if the seat stopped within a lease.
A lease is five seconds in which the other two may commit anything.

Reading the rule again turned up a second way that no seed had found. A witness that had seen a seat stop believed so for ever.
Stop a node and copy its folder; cut off the witness; start the node, which the third seat clears; commit; kill both, and put the
copy back. The witness vouches. Both stories now have tests, which the old code fails.

## Options

| | |
| --- | --- |
| Heartbeat at every write, and trust only a fresh mark | Narrows the first hole to one lost message, and leaves the second. |
| Let gateways and other members refute a witness | They may be absent too, and a cluster of three has no other members. |
| No witnesses | Safe, but two killed nodes of three would need both back. |
| Acknowledge only what every seat has heard of | Safe, but one silent seat stops all ordering. |
| **The same, for a limited time** | Chosen. |

Time cannot be avoided. A witness that missed the last messages sees just what it would see if there had been none. So either
the other two wait for it, or it must know that they may have stopped waiting. That is a lease, in the other direction:
a seat *pledges* to wait for the witness for 0.9 s from the witness's last note. A witness that sees the stop within that time
knows the mark exactly. It came to one gate in the code: a write does not count as durable until the witnesses have confirmed its mark.

The old rule also took "a majority reported it gone" for a stop, which is false of a node whose heartbeats alone have ceased. But that
is what let a seat that had lost power come back after a second one was killed. Now the witness gives the *second* seat's last
words instead, and they count like that seat's own answer to the inquiry. The result is more available than before: the old code
fails `a_seat_that_saw_one_zone_stop_lets_either_of_two_resume_even_after_a_long_reboot`.

Against the second hole, a witness stays sure of a stopped seat only while that seat's address keeps refusing dials, or while
nothing is ordered and it is sure of every other seat that could have vouched. The first covers a restart beside a paused seat,
the second a long reboot of two zones. Either alone would have left one of these to the operator.

The simulator seldom deceives a witness, since it rolls a disk back only behind a mark of the store. So
`no_witness_is_deceived_by_a_disk_of_any_age` does little else. The old code fails 4 of its seeds 0 to 2,999. The new code passes
those, and 50,000 more.

## What went wrong on the way

- **The first version made every silent seat hold up ordering**, for 1.2 s. Two existing tests failed: one wants an entry in 10 ms
  with two of seven seats paused, one within a second with one of three mute. Both were right. A seat now waits for nobody if a
  majority has the entry without it, since one forgetful disk then does no harm, and the pledge is 0.9 s. So only a bare majority waits, once.
  The second test then failed again, because a gateway that followed the mute seat heard of its entry 0.4 s late. A late
  proposal now makes a process check its source.
- **Two processes without seats answered each other's notes for ever**, each taking the other for a stranger. No check failed.
  It showed only as a simulator that ran six times slower. Even without that, the notes cost: seeds 0 to 399 pass 6.5 million
  messages where they passed 3.6 million.

## The founder

A founder's old file says that it is the only seat, and nothing in that folder can say otherwise. So a sole seat now waits until all its
contacts have answered, and any of them that is ahead sets it right. A founder has no contacts, so the daemon notes the other seats
in a file outside the data folder. A cluster of one has neither, and starts at once.

## When two histories meet

An operator can still vouch for an old disk. Until now the two sides would then have fed each other entries as if they were one. Now
each message carries the position and term of its sender's last entry, and a seat that is cleared on trust leaps a random number of
terms, so that the histories cannot share one. Stopping both sides would let one stray founder stop 600 nodes, so the shorter
history stops. That need not be the better one, but it is loud, and nothing is overwritten.

## Three smaller ones

- **Two seats.** Six seeds lost the quorum for good. In all, the seats were going from one to three or back. Joint
  consensus would not have helped with shrinking to a seat that is then destroyed, and it would have doubled what R3 must reason about.
  A sole seat can safely seat two at once, because what it has written is committed. The reverse is not safe, so three now
  stay three, and a removed node keeps its seat until there is a successor. A cluster of two nodes could store nothing anyway.
  One more seed then showed two histories: the founder was wiped 12 ms after it had seated the others, before they had its last
  eleven entries, and the operator vouched. A sole seat's disk cannot be lost without loss, so the simulator now waits until another
  has that entry. But it showed that the founder stayed alone for as long as only one other node ran, although two nodes of three
  can hold data. It now seats an absent node rather than wait, and makes no disk until then. Of 620,000 seeds on the first
  version, 13 were of that kind. Another 17 stalled: both new seats lost power before their files said that they were whole, and
  so looked wiped. A node is now offered a seat only once that is written. And in 2, a removed node that kept its seat did not
  notice that it was wanted again.
- **Gone within its lease** (seed 783735). Two of three seats acknowledged a fourth, were cut off before they heard that it was
  committed, and renewed each other's leases. After the next change, the other two were a majority. The leader had only remembered how
  *many* seats there had been. It now remembers *which*, for a lease.
- **A returning seat's own answer** no longer counts towards the majority that is asked for its mark. It waits for the other seats that
  run, for up to three heartbeats.

## Limits

- A witness whose clock is more than a sixteenth slower than the seat's may believe in a pledge that has ended.
- With five or seven seats, a majority that restarts together can clear itself while the witnesses are cut off. If all of it then stops
  again, and one disk is put back to exactly the first stop, the witnesses vouch for that disk. Likewise if they are cut off in the
  moment after they have vouched.
- A filter that rejects dials looks like a process that has stopped.
- These do harm only with an old disk and a further seat absent, and then end in the stop above.
- A seat that hangs for more than about 0.7 s before its sockets close has not been seen to stop. If that happens to both
  of two, the cluster waits for both, or for the operator. The old rule allowed five seconds.
- Until a cluster uses format 3 its seats pass no notes, and none is a witness.

## One failure in 303 runs

`an_old_copy_of_a_folder_is_noticed_even_when_everything_restarts_with_it` failed once, and its output was lost. It passed 302 more
runs, so we read instead. A return logs the mark that the node *found*, and the steward logged the next one up to a second later. If
everything was killed in that second, a copy from before the restart passed for the store. By hand, with a kill 0.2 s after `Up`, the
copy went unnoticed 5 times of 5. The test could hardly have told: a node that is wrongly trusted still merges from both others, unless
one is late. This was within the stated limit, but it is just what an operator's backup and a power cut would do.

The notice that a node has caught up now raises its logged mark too, as its store has recorded the return by then. The same steps are
noticed 5 times of 5, and the test now also requires the epoch that says so. We cannot prove that this was the failure that we lost.

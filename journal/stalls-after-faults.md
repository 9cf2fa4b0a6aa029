# Stalls after the faults had stopped

Nine of a million fresh seeds, at commit `e98529f`, stalled after their faults had stopped. None gave a wrong answer.
Five showed three bugs in the gateway, which are fixed. Four still fail.

## Fixed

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

## Not fixed

These diagnoses come from the traces and the code. No experiment has confirmed them, and no check was changed.

**A wiped node restarts before its first commit** (100675027, 100814167). The node's return is logged, and a blackout follows
before its store has committed a mark. It comes back with the same store and mark 0, which counts as a second loss of
all its data. Another replica of the slot was still catching up, so the third needs the wiped node as its verifier, and the slot
is lost until `accept-loss`. The simulator knows that nothing was lost the second time, so its operator does not accept.

The system is too cautious here, and an operator is needed although two copies are intact. The cluster cannot simply trust mark 0, because
a drive that acknowledged writes and then went back to its empty state looks the same. A cure would be to log that a return
has been committed before the node acknowledges any write, so that a return without that entry is known to have acknowledged none.
That changes a safety rule, and needs its own stories and mutants.

**A wiped node returns just before a blackout** (100891948). n3 is wiped, and counts as `Up` until it returns. Meanwhile n5 is
reported gone, and n4's goodbye is logged in the same entry as n3's return. As far as the cluster knows, n3 and n4 may
have acknowledged writes that n5 missed. After the blackout n4 needs n3 as its verifier, and n3 has lost its data. That is
the wait in condition 4 of promise 7, which needs an operator. The simulator's operator does not act, probably because
`note_return_with_loss` took n4 for a serving node. If so the check is wrong. The cluster could also avoid this wait,
since n4's goodbye carried its mark.

**A gateway needs a destroyed replica** (100356760). n2 is destroyed, and then n3 loses an acknowledged write in a rollback that only
g2 has seen. A partial write must read that very block, so g2 rightly waits for n2. The runbook for `ROLLBACK_SEEN` says to restart
the gateway. The simulator's operator does that only once the slot has changed replicas, and this slot cannot, because
the newcomer's store is full. So the check is wrong: `stranded_gateway` should also cover a replica that is destroyed and still holds the slot.

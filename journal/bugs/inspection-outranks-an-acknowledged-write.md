# An inspection destroyed the last copy of an acknowledged write

## How it showed

In a story. All three replicas had a write. One left, a snapshot was reconciled without it, and in a blackout both other drives went back to before the write.
When the third returned, the write vanished from it too, with no error.
Found by an attack on [another fix](snapshot-cannot-be-read-while-a-replica-is-away.md).

## Cause

[A replica that is left out](snapshot-cannot-be-read-while-a-replica-is-away.md) is no source for the layer, so the two old drives verified each other. The inspection then took its block for a forgery, and outranked it.

## Fix

The end of a reconciliation logs the watermarks of the replicas that remain, so a drive from before it is noticed. It is refused if one of them has rejoined since its slot was begun.

## Cost

Two such drives now stall the slot until `accept-loss`, which then restores the layer from the third. A rejoin makes a reconciliation do a slot again, if a replica is absent there. The event has two new fields.

## Test

*sim* `a_write_that_only_the_left_out_replica_still_has_is_not_outranked`, with two mutants

## Attack

The same attack on an exclusion [lost a write](exclusion-rules-out-the-last-copy.md), which is fixed. This fix held. `no_answer_is_wrong_whatever_happens_while_a_replica_is_excluded_or_left_out` mixes both with
wipes, losses of power, drains, coalesces and gateway crashes, but has no old drives. Only read: an old drive on an incoming replica, a move that opens during the reconciliation, and a replaced drive that is put back.

# Giving up a verifier changed a snapshot

## How it showed

In a story. A gateway hid a block on a replica that was then left out. The other two lost power, and one never returned. `accept-loss` said that nothing was known to be lost and cut nobody off,
and a running clone then read the hidden block.
Found by an attack on [another fix](snapshot-cannot-be-read-while-a-replica-is-away.md).

## Cause

Every accepted loss took the replica back without an inspection, in case it had the last copy.

## Fix

A trusted replica [now has the whole layer](inspection-outranks-an-acknowledged-write.md), even if it is unverified. So the replica is taken back only if no other is trusted. The snapshot then counts as having lost data,
and is reconciled anew, so that it has one content from then on.

## Cost

After such a loss, other hosts wait for that reconciliation. It can adopt hidden blocks in any slot of the layer.

## Test

*sim* `a_hidden_block_does_not_show_when_the_operator_gives_up_a_verifier`, with a mutant. `a_snapshot_has_one_content_after_an_accepted_loss_has_taken_a_replica_back` passed before the fix too.

## Attack

Staged: the only other trusted replica has stamps alone. The left-out replica's data was then taken with nothing to check it against, while the operator was told that nothing was known to be lost.
Such a slot [now counts as lost](left-out-copy-is-accepted-unchecked.md). Only read, with no finding: a second loss after the acceptance, a left-out replica that is itself untrusted or out, and a loss in one of several slots.
Staged, with no finding: the hiding drive is set aside, its successor is inspected, and the first is put back while another replica is unverified.

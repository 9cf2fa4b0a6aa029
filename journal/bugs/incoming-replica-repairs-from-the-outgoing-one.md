# An incoming replica repaired from the outgoing one alone, and `wait` passed with two copies

## How it showed

Found by a trial of the core. During a move, only the two replicas that stay stored a write. The incoming one got its hint while it reached only the outgoing one. After the handover `paddock wait` succeeded,
but the block had two copies until anti-entropy came to it.

## Cause

A repair ended after any one source, since a missed write is on both other replicas. But an incoming replica has three others, and a joint quorum can leave out both it and the outgoing one.

## Fix

An incoming replica's repair needs one of the two that stay, also after the handover. The same story with a restart in place of the hint already ended with three copies.

## Cost

Such a repair, and so `paddock wait`, waits while neither of those can be reached.

## Test

`an_incoming_replica_does_not_repair_from_the_outgoing_one_alone` fails without the fix.

## Attack

A second trial's four runs of the case held. With the incoming replica cut off from both that stay, `wait` blocked, and ended within a second once one was in reach. By reading, a repair that had met damage could still end with the outgoing replica alone, so the rule now comes first.

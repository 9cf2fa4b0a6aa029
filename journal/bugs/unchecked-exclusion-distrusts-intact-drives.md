# A gateway that logged an exclusion without checking made intact drives pass for old ones

## How it showed

By reading, and then in a story. The three replicas of a slot lost power, and the voters ran on. Once the first was reported gone, a hostile gateway logged its exclusion.
The other two came back intact and were not trusted, so the slot needed `accept-loss`. That would have cut off other hosts' guests.
Found by an attack on [another fix](exclusion-rules-out-the-last-copy.md).

## Cause

[A drive without a record of the excluded replica's departure](exclusion-rules-out-the-last-copy.md) counts as one that has gone back. Only the gateway's word said that each replica had made that record.

## Fix

Heartbeats report the last epoch that a node has recorded. A voter drops an exclusion until each replica that its check must have heard has reported the departure's epoch, or has rejoined since.
An honest gateway sends its proposal again. So that it rarely has to wait long, a replica sends a heartbeat as soon as a check relies on a new record.

## Cost

Two fields in a node's heartbeat, and one early heartbeat for each departure after which it answers a check. An exclusion may need a second proposal, which comes 150 to 600 ms later.
While the leader does not hear one of the replicas, the exclusion is not logged, and reads copy their blocks as they would without one. This was not measured on a large cluster.

## Test

*sim* `a_gateway_that_logs_an_exclusion_without_checking_does_not_make_the_slot_need_an_operator`, with a mutant.

## Attack

By reading only, and nothing was found. A replica answers an honest check only after the record, and every later heartbeat reports it, so the proposal's repeat is admitted.

# Writes were ignored after a forced quorum that gave up an earlier one

## How it showed

In a story. Two voters forced a quorum, served writes, and lost their logs. The operator forced a quorum with the third, and a write that was then acknowledged lost against an older one.
The record does not say who found it.

## Cause

Only the logs knew of eras. With those lost, the same era was used again, and its generations were below those of stamps in the stores.

## Fix

Every node rejoins after a forced quorum, and its store records the era with that rejoin, before it takes any stamp of it. A forced voter skips its store's era.
If no forced voter had that store open, the era can still be used twice. The two uses begin with different terms, and a store of the other use is refused, as is one of a later era than the log's.

## Cost

One more rejoin for nodes that ran throughout. A refused store's data cannot be used. The store has one more kind of record, and arrivals and the state changed.

## Test

`a_write_outranks_those_that_were_given_up_although_they_followed_a_forced_quorum_themselves`, `a_node_that_runs_throughout_a_forced_quorum_rejoins` and
`a_store_is_refused_if_it_has_served_in_an_era_that_this_history_has_neither_shared_nor_skipped`.

## Attack

By reading: if a store opens too late for its era to be skipped, it is refused like any other. Two uses of an era pass for one only if they [begin with the same term](random-boots-and-terms-collide.md), which was too likely. Nothing else was found.

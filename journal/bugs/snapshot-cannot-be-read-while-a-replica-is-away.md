# While one replica was away, other hosts could not read a new snapshot

## How it showed

In the check of the promises, `disk export` of a new snapshot never ended while a zone was down. Clones on other hosts stalled too. A zone's reboot must stall nobody.

## Cause

Other hosts [wait until a snapshot is reconciled](unreconciled-snapshot-reads-two-ways.md), and that needed all three replicas: an absent one may hide blocks that a gateway gave to no other.

## Fix

A reconciliation goes on without one replica that is absent or untrusted, and the log records that this one is left out of the layer. It then behaves as if it had missed all the layer's writes, until an inspection has
outranked whatever only it has. [The design](../../docs/design.md#the-reconciliation-rule) has the argument. These were worked through on paper, and rejected:

- *The replica drops its copy.* A reboot would copy the whole layer, and two failures in that time would lose data that a drive had.
- *It drops its copy only if that differs.* An old drive would bring the hidden block back. A higher stamp on the other two is proof against that.
- *Copy the layer into a new one that only nodes write.* That takes twice the space.

## Cost

From the replica's return until its inspection ends, the layer has two copies that count, [and status says so](left-out-replica-counts-as-a-copy.md). If both are lost in that time, it takes `accept-loss` to get at the third.
The inspection reads the layer's new blocks once more. While a replica is left out of a coalesce's destination, the coalesce needs both others. A disk that was rolled back to such a layer
gets the space of its last removed snapshot back only after the inspection.

The state has new fields, with one entry for each slot of each such layer. The event that ends a transfer and the listing request have changed, and reads have a new target, all between nodes only.

## Test

*sim* `a_snapshot_is_usable_on_every_host_while_a_replica_is_away`, and the stories in `left_out.rs`, each rule with a mutant; *cluster* `a_snapshot_is_exported_while_a_replica_is_away`

## Attack

Five stories broke it, and each is fixed: [two old drives](inspection-outranks-an-acknowledged-write.md), [giving up a verifier](accepted-loss-shows-a-hidden-block.md),
[status](left-out-replica-counts-as-a-copy.md), [damage under a reopened layer](coalesce-and-inspection-wait-for-each-other.md), and [damage on both other replicas](left-out-copy-is-accepted-unchecked.md).
The last has a remainder. A sixth, with [a forced quorum](forced-quorum-gives-up-a-reconciliation.md), is fixed too.
By reading only, with no finding: one old or wiped drive, a drive that is put back, an untrusted outsider that is a verifier, moves, rollbacks, clones, exclusions, and different replicas left out of neighbouring layers.

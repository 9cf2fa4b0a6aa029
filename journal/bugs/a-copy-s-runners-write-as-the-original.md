# The runners of a rehearsal's copy wrote to the original's stores

- **Found by** a tester who attacked d6a49751. Before that commit, such a copy stalled beside its original.
- **How it showed.** The copy's backup runner stored points under the original's disk, and pruned the original's own. One point of a forced copy outranked all the original's later ones. The copy's mirror runner overwrote the real standby.
- **Cause.** A store knows a disk by the ids of its cluster and itself, and a copy has both.
- **Fix.** `original.rs` in `runtime/backup`. The store remembers each cluster's anchor, and digests of its voters' addresses. A cluster with another anchor may write only if a node at a remembered address has that anchor too. Backups and mirrors share the check.
- **Cost.** One read of the store and one request to the cluster for each disk's backup, and for each survey of a mirror. A cluster that moves all its voters between two passes of a runner is refused until an operator deletes the record. That holds for `mirror promote` too.
- **Test.** `a_copy_writes_nothing_to_its_original_s_stores_and_a_node_that_moves_stops_no_backup`.

## Options that were not built

| Option | Why not |
| --- | --- |
| Refuse after any change of the anchor or the era | Each `node address` and each true `force-quorum` would stop the backups, the latter when they matter most. |
| Go on if the listed nodes still include a remembered address | A copy lists the voters that were not copied, and counts them as present for a lease. |
| Name a disk by its anchor too | Each move would begin new chains and first copies, and leave the old ones for ever. |

## What remains

- The first cluster to use a store without a record is taken for the original. A store of 0.4.0 has none. Refusing there would stop the backups of every cluster that has ever moved a node, at its upgrade, and nothing in such a store tells that cluster from a copy.
- A store that lets no object be overwritten keeps its first record.
- The record follows the voters only when a runner uses the store. A copy at an address that a voter has left since then passes.
- A copy without an anchor of its own passes: one at the original's addresses in another network, or one in format 3 that was not forced.
- `backup forget NAME:ID` needs no cluster, and is checked only if one answers.

Two more cases were closed later, and the same test shows both. A record that the store refuses to give counted as none, and now stops a cluster that has ever moved a node. `backup forget DISK` was not checked at all.

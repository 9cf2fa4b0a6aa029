# A disk that is rolled back to an unreconciled snapshot could read two ways

## How it showed

By reading, and then in the simulator. A broken-into host hides a block on one replica, which reboots. The disk is snapshotted, rolled back and opened on
another host. The block reads as before, and as the hidden one once the replica is back.
Found by an attack on [another fix](unreconciled-snapshot-reads-two-ways.md).

## Cause

Other hosts [waited for a reconciliation](unreconciled-snapshot-reads-two-ways.md) only when they read a snapshot, or a clone's base. A disk's own layers are read at once,
or a VM that has moved would stall whenever a node reboots.

## Fix

A disk records when it was rolled back, for as long as a layer that it went back to is unreconciled. Until then it is read like a clone of that snapshot:
every gateway waits, unless it alone wrote those layers. Later snapshots make no read wait. If the snapshot is removed meanwhile, its layer is
not reopened until it has been reconciled, because a top layer never is.

Refusing the rollback would have been simpler, but would also have kept the snapshot's own host from it whenever a replica is away.

## Cost

After such a rollback, reads and partial writes on another host wait for the reconciliation. So does the coalescing of
that snapshot, if it is removed. One more field in a disk's history.

## Test

*sim* `a_disk_that_is_rolled_back_to_an_unreconciled_snapshot_reads_one_way_on_another_host`,
`a_disk_that_is_rolled_back_waits_neither_on_its_own_host_nor_for_later_snapshots`

## Attack

The fix was read for a later snapshot that is coalesced into the restored layer, a second roll-back, and the snapshot's removal. A coalesce keeps the earlier generation, so the wait lasts. Nothing was found.

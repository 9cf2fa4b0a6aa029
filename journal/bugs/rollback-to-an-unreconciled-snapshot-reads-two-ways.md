# A disk that is rolled back to an unreconciled snapshot can read two ways

## How it showed

By reading, and then in the simulator. A broken-into host hides a block on one replica, which reboots. The disk is snapshotted, rolled back and opened on
another host. The block reads as before, and as the hidden one once the replica is back.

## Cause

Other hosts [wait for a reconciliation](unreconciled-snapshot-reads-two-ways.md) only when they read a snapshot, or a clone's base. A disk's own layers are read at once,
or a VM that has moved would stall whenever a node reboots.

## What was tried

Nothing yet, for lack of time. The rollback could wait for the reconciliation, as an export does.

## Cost

None.

## Test

*sim* `a_disk_that_is_rolled_back_to_an_unreconciled_snapshot_reads_one_way_on_another_host`, which is expected to fail.

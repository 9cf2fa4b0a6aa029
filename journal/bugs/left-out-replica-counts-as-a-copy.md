# Status said three copies while a replica was left out of a snapshot

## How it showed

In a story. A replica had returned and caught up, and its inspection was held up. The cluster counted as settled, although the loss of both other drives would have needed `accept-loss`.
Found by an attack on [another fix](snapshot-cannot-be-read-while-a-replica-is-away.md).

## Cause

Neither status nor the check before maintenance looked at [who is left out](snapshot-cannot-be-read-while-a-replica-is-away.md).

## Fix

Such a slot counts as degraded, and `CATCHING_UP` names the node, so `wait` and `roll` wait. `maintenance begin` refuses other zones unless it is forced, and so does `replace-drive`, which reserves its node in that way.

## Cost

After a reboot during which snapshots were taken, those commands wait for the inspections, which read 96 MiB a second on each node. If the layer lies under a reopened one, they can wait for its coalesce.

## Test

*sim* `a_replica_that_is_left_out_does_not_count_as_a_third_copy_until_its_inspection_has_ended`

## Attack

Only read, and nothing was found. Followed through: a left-out replica that is replaced, rebuilt or drained, and two that are left out of different layers of one slot. The commands themselves were not run.

# A drive that was put back deleted the last good copy while the other replicas were `Out`

## How it showed

A block was damaged on two replicas, and a replaced drive had its last good copy. The drive was put back and failed its reads, so its node waited. Both other nodes then went `Out`, and the node emptied the slot.
A trial found that by reading. It was staged in the simulator, which showed that it needs no failed read: a drive that came back while the others were `Out` saved nothing.

## Cause

The drive saves the blocks that other replicas list as damaged, and the state dropped a node's list when it went `Out`.

## Fix

The state keeps the list until the node is removed. While the node is `Out`, the list only says which blocks to save. Status and everything else ignore it, as before.

That lets no orphan write in that an `Away` node's list would not. The list counts only while its node is a replica of the slot, and no check ends without such a replica. An exclusion does, and an excluded replica's list does not count.

## Cost

The list of a node that is `Out` cannot change. So a drive that fails to read a block on it waits even if the block has since been overwritten, until that node is back, replaced in the slot, or removed.

## Test

`a_replaced_drive_that_fails_to_read_a_last_good_copy_keeps_it_although_the_other_replicas_go_out`, `a_replaced_drive_that_is_put_back_while_the_other_replicas_are_out_keeps_the_last_good_copy`,
`a_replaced_drive_stops_waiting_for_a_block_once_the_nodes_that_listed_it_are_removed`

## Attack

On real processes, with both other replicas `Out`, the drive saved 20 or 60 lost blocks and brought no orphan write back. A node that returned with a list that was out of date, also after its disk had been removed, did not keep `wait` from succeeding.
But at dcecb09d it saved only 64 of 100, where it keeps all if those nodes are `Away`: the full list of a node that is `Out` did not count as full. That is [still open](full-lists-of-out-nodes-keep-no-slot.md).

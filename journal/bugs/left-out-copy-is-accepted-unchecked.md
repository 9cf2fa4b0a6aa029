# With damage on both other replicas, a hidden block replaced a snapshot's

## How it showed

In a story. A gateway gave one replica other data under the same stamp, and that replica was [left out](snapshot-cannot-be-read-while-a-replica-is-away.md). The block was then damaged on both others.
After the inspection, a clone read the gateway's other data.

## Cause

The inspection had nothing to compare the copy with, and accepted it, because after an honest gateway it is the last good one.

## Fix

A damaged copy keeps its checksum. The inspection sends such blocks to the other replicas, which say whether they stored other data under those stamps. If so, the damage outranks the copy, and reads get `EIO`.
A coalesce that [fetches a block from that replica](coalesce-and-inspection-wait-for-each-other.md) checks it in the same way.

What remains is a known issue: both damaged drives are replaced too, before the inspection. The new ones then have the stamp without a checksum. No process can then tell this from a run with an honest gateway, in which
refusing the copy would lose the block. To close it, resyncs would have to carry checksums along with damaged stamps, which was not tried.

## Cost

A new request between nodes, and a new operation of the store. An inspection sends those blocks over the network twice more, and also the blocks that a coalesce has pruned meanwhile.

## Test

*sim* `a_left_out_replica_s_other_data_does_not_replace_a_block_that_is_damaged_on_both_others`, with a mutant, and `a_read_waits_for_the_only_good_copy_although_its_replica_is_left_out`.
`a_left_out_replica_s_other_data_does_not_replace_a_block_of_which_only_stamps_are_left` is expected to fail.

# The record of an epoch stalled a node whose file system was full

## How it showed

With its overflow area used up too, the node was no source for resyncs, so reads waited while another replica was away. Only the first form of [the rejoin rule](../../docs/design.md#the-rejoin-rule) had this.
Found by an attack on the first draft of the rejoin rule.

## Cause

The record could not be committed, and every barrier waited for that commit.

## Fix

No barrier or read waits for a commit that holds only such a record. A record that finds the write-ahead log full as well is dropped, and made again once there is space.

A rejoin does wait for it. At first it did not, and a late record then made an intact drive look older than its own heartbeats.

## Cost

None

## Test

`no_wait_when_the_source_has_a_full_file_system`, `a_node_whose_drive_hung_over_the_record_of_an_epoch_keeps_its_seat_when_it_rejoins`

## Attack

By reading only. A record can be in memory and not yet durable when a read or a barrier is answered. Nothing relies on it then: replies and the note carry the durable watermark, a rejoin waits for the record,
and the mark of a clean stop follows it in the same queue.

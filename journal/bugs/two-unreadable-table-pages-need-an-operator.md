# Two replicas that could not read a page of stamps need an operator, even if both pages come back (open)

## How it showed

In the simulator. Two replicas of a slot each failed to read a table page for ten seconds. Both pages then became readable, and the slot stayed `DATA_LOST`. After `accept-loss` the data was whole.

## Cause

A rejoin reports such a slot like one that has lost stamps, and only a rebuild from two trusted copies ends that.

## What was tried

No change was built. The store forgets at a restart which pages it has reported, and does not record whether it has given one up. So it cannot prove that it has lost nothing.
A cure needs that record, and an event that returns the copy as [a drive that is put back](drives-that-are-put-back-are-not-trusted.md) does.

## Cost

None.

## Test

`two_replicas_whose_stamps_can_be_read_again_need_no_operator`, which is expected to fail.

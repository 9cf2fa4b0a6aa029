# A drive that is put back while both other replicas are `Out` saves only 64 last good copies

[The fill](../fill.md) has since cured all of this, and replaced the mechanism that is described below.

## How it showed

A trial damaged 100 blocks on two replicas, and a replaced drive had the last good copies. The disk had had a snapshot since. The drive was put back while both other nodes were `Out`.
It emptied the slot and saved 64 blocks, and the other 36 read as `EIO` for good. With those nodes only `Away`, all came back.

## Cause

The drive keeps a whole slot if the others' lists of damage are full. The list of a node that is `Out` [says which blocks to save](put-back-drive-while-the-others-are-out.md), but does not count as full.
By reading, the same holds if the only full list is that of a node that is `Out`, and the other replica is `Away`.

## What was tried

We let such a list count as full, which takes one line. Every block came back. But so did the drive's orphan write, after a guest had read the block without it: a wrong answer with no error, where the answer is now right.
That is [the known issue of full lists](drive-that-is-put-back-spreads-an-orphan.md#what-remains), in one more case. To have the drive wait for those nodes would end in the same way, since their lists are still full when they return.
So we kept the error and not the wrong answer.

Start the other replicas before you put a drive back, and keep an image of it.

## Cost

None.

## Test

`a_replaced_drive_keeps_more_last_good_copies_than_the_lists_of_replicas_that_are_out_hold` is expected to fail.
`a_replaced_drive_brings_no_orphan_write_back_while_the_replicas_with_full_lists_are_out` passes, and failed with the attempt.

# Two replicas that could not read a page of stamps need an operator, even if both pages come back (open after a restart)

## How it showed

In the simulator. Two replicas of a slot each failed to read a table page for ten seconds. Both pages then became readable, and the slot stayed `DATA_LOST`. After `accept-loss` the data was whole.

## Cause

A rejoin reports such a slot like one that has lost stamps, and only a rebuild from two trusted copies ended that. Nor was the page tried again while the rebuild had no source.

## Fix

A process remembers each slot that it has reported only for unreadable pages, if its copy was trusted and verified until then. See `kept_copies.rs`. It forgets the slot once the store loses or gives up any stamp of it,
or stores stamps without data, and when the slot is assigned anew or a quorum is forced.

Such a copy has everything that its node ever acknowledged. So once its pages are back, its rebuild needs only what any catch-up needs: one trusted source. The other replica is then rebuilt as usual, even if its page stays unreadable.
A page is still given up only after both other replicas have read its blocks. A rebuild that lacks a source keeps trying its pages.

## What remains

Neither the store nor the log records that nothing was given up. So the operator is still needed if both processes have restarted since, or found their pages at their start, and if no replica is trusted at all.
Closing that needs a record in the store, and a proof of the drive at each rejoin in between. That was not built: `accept-loss` loses nothing here.

## Cost

None.

## Test

`two_replicas_whose_stamps_can_be_read_again_need_no_operator` and the stories after it. The one with `although_both_were_restarted` is expected to fail.

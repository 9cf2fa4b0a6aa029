# An orphan write came back after a forced quorum had given up a handover

## How it showed

One run of the model in about a million. A story then showed the same in the product.

## Cause

A drive with an orphan write handed its seat over. A read heard the three new holders, and so needed no restamp. No store had recorded the handover,
so a forced quorum gave it up unnoticed. The drive had its seat again, and the next read returned its write.

## Fix

A replica records a handover before it answers a read of an unclean disk, or a check, in that slot. It already did so for a vacancy.

## Cost

Such a read waits for one commit. If the handover is then given up, the slot waits for `accept-loss`.

## Test

`an_orphan_write_stays_ruled_out_although_a_forced_quorum_gives_up_the_handover_of_its_seat`

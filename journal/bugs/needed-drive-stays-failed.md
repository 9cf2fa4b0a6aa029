# A drive that worked again stayed failed while guests waited for it

## How it showed

An independent test of the drives gave two nodes' drives errors for a second, three times. The third time they did not return within its minute, and the guest stalled. The next waits would have been 17 minutes, and then hours.

## Cause

A drive waits eight times as long after each relapse, since every return costs epochs. That took no account of whether the cluster could do without it.

## Fix

The wait ends within five seconds once the drive may be needed, by the rule that also keeps an operator from giving it up.
That first version ended the stall, but the test's script still failed: one drive returned, and the other, no longer needed, left every slot with two copies.
So the wait also ends after twenty seconds if no other drive is to take its copies.

## Cost

A needed drive that keeps failing costs two epochs every five seconds. Status still does not show when another is tried next.

## Test

`a_drive_that_keeps_failing_is_tried_again_soon_while_it_is_needed`

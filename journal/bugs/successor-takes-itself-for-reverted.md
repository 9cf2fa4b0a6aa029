# A gateway's successor took itself for reverted

Seed 710006892 of the simulator found this. No real process has shown it.

## How it showed

The new process of a gateway that was being replaced stopped as reverted, and its guests reconnected as after a crash.
That would have cost more once a reverted gateway [keeps its clients out](reverted-gateway-loses-writes.md#the-clock-and-the-guests).

## Cause

A gateway numbered each heartbeat by its clock's milliseconds, but at least one above the last. Several heartbeats in one millisecond so ran ahead of the clock, at which a successor begins its count.

The daemon sets a successor's clock 15 s ahead, which hides that. But it read the clock before it started the program, and timed the start only afterwards. So a start that was held up for longer left the new clock behind. That was found by reading.

## Fix

A gateway's heartbeat has its clock's number and no other, since the voters only compare numbers. The old process goes on if the new one has not answered before the old clock reaches the new one's first reading.
Passing the count on would also do, but the old process would have to stop its heartbeats first.

## Test

`a_successor_remembers_all_that_its_predecessor_sent_in_the_millisecond_of_its_start`. No test holds up a start for 15 s.

# A write of a guest that had ended at a migration's source appeared between two reads at the destination

## How it showed

In the simulator, and with real processes. A source was cut off with a write under way, and its guest ended. The destination fenced the source, and read the old data.
When the source was back, it attached the disk again and made the write. The destination then read the new data.

## Cause

A destination [waits for the source's writes](destination-reads-change-their-mind.md) only while the source is attached. A gateway that has lost its attachment keeps
its writes, and starts them again under the next, whether or not anybody still waits for them.

## Fix

While a destination has the disk open, the source fails a write that is waiting to start once either side has hung up on its connection. A write whose guest is still connected
goes on: it is unanswered, and so may take effect after any read.

## Cost

A client at a migration's source that shuts down its sending side, and then waits for its replies, can get `EIO` for a write that had to wait.

## Test

*sim* `a_write_that_a_fenced_source_holds_for_a_guest_that_has_ended_does_not_appear_at_the_destination`;
*cluster* `a_write_of_a_guest_that_ended_while_its_host_was_cut_off_does_not_appear_at_the_destination`

## Attack

Only read. The fix needs the close to arrive, which it may not over TCP. But such a connection still counts as the source's client, and the destination's reads [now wait for that](repair-undoes-what-a-destination-has-read.md) if the source is attached or the disk unclean.

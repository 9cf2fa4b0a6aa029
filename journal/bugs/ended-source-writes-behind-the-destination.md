# A write of a guest that had ended at a migration's source appeared between two reads at the destination

## How it showed

In the simulator, and with real processes. A source was cut off with a write under way, and its guest ended. The destination fenced the source, and read the old data.
When the source was back, it attached the disk again and made the write. The destination then read the new data.
Found by an attack on [another fix](destination-reads-change-their-mind.md).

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

The fix needs the close to arrive, which it may not over TCP or through a proxy. In the simulator, such a guest's write appeared between two reads as before. A source that has lost its attachment beside a destination
now gives up those connections' writes, and hangs up at their next, as after [a snapshot that it has missed](unanswered-write-lands-after-a-snapshot.md). That costs such a client an error if it does not reconnect.
Test: *sim* `a_write_that_a_fenced_source_holds_for_a_guest_over_tcp_that_has_ended_unseen_does_not_appear_either`, with a mutant.

A write that the network holds back past the reads, while the source stays attached, looks just like a new one. That is the same known issue as for a snapshot.

A second attack staged more cases in the simulator. A restart of the destination's gateway changed nothing, and a guest that reconnected to a restarted or cut-off source was not hung up on.
But the write [did appear if the destination had closed the disk](source-writes-after-the-destination-has-closed.md), and [after a cancellation](source-writes-after-a-cancelled-migration.md). Both are fixed, and the second fix replaces this one.

# A destination's request for the disk outlives the guest whose write made it (open)

## How it showed

Once, in a full run of the tests on an idle machine. A destination was cut off, a guest's first write waited there, and that guest ended. The source's guest wrote on.
The destination returned, and a new client opened the disk there and read it. The data was right, but the source's next write failed with `EIO`.

## Cause

By reading, since the run kept no event log. The destination proposes `SwitchOver` as soon as a write waits, and that can still be ordered after the write [has been given up](source-writes-after-a-cancelled-migration.md).
The request ends only with the destination's claim. If the new client comes before the claim has been released, the request stays in force, and the disk moves although nothing there wants to write.

## What was tried

Nothing yet. A destination could withdraw its request once it has no waiting write, and take the disk only while it has one.

## Cost

None.

## Test

The last assertion of `a_write_of_a_guest_that_ended_at_a_destination_that_was_cut_off_does_not_take_the_disk` is expected to fail, and does so only now and then. Its assertion about the data is unchanged, and must hold.

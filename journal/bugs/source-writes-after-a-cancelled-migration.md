# An ended guest's write can appear after a destination has read the block, if the migration is cancelled (open)

## How it showed

In the simulator. A source was cut off with a write under way, and its guest ended. The destination read the old data, and the migration was cancelled. The source returned and made the write, and a later read returned that.

## Cause

The source's view shows no trace of the migration. It is as if it had only been cut off, and then it goes on with its writes.

## What was tried

The source [now gives such writes up for as long as a migration is open](source-writes-after-the-destination-has-closed.md). Nothing was built for a cancelled one, for lack of time.
A cure is to keep the generation of the last cancellation in the state, and to give up the writes of connections that were admitted before it. That changes the state's format.

## Cost

None.

## Test

*sim* `an_ended_guest_s_write_does_not_appear_after_a_migration_whose_destination_has_read_is_cancelled`, which is expected to fail.

# After a forced quorum, a guest that started just after its gateway was refused

## How it showed

A change of the store's timing made `a_disk_that_grows_again_shows_no_write_from_after_a_growth_that_old_voters_have_undone` fail with `OlderThanForcedQuorum`.
Its trace showed a guest that began 6 µs after its gateway had first seen the new era.

## Cause

A gateway logs when it first saw an era, and repeats that with every view until the log has it. Each repeat named the time of its own view. One of them overtook the first, and its time was after the guest's start.

## Fix

The gateway remembers the first time, and so does its stand-in in the simulator.

## Test

That story, unchanged. The gateway's own three lines have no test, since nothing orders two of its proposals on a real network.

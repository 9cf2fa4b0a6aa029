# A node with hundreds of open events loads one snapshot after another

## How it showed

In seed 200009341 a voter fell behind a log of four entries while it detached 300 disks. The same 123 events were then ordered again every two seconds, and the voter never caught up.
A real log keeps 8,192 entries or 2 MiB, so there it takes large events, or a log that is busy anyway.

## Cause

A process that loads a snapshot does not see its own events in the entries that it skips, and sends them all again. That moved the log on so far that it needed the next snapshot.
[The same was fixed for commands](../fresh-seeds.md#stalls), whose outcomes a snapshot remembers. Other events have none.

## Fix

A process that loads a snapshot with more than eight proposals open then has only eight in flight. That doubles with each proposal that it sees in the log, whoever made it, and with each that it abandons.

## Cost

After a snapshot, a ninth open event waits until the process has applied another event. Steps of moves and rebuilds are not counted.

## Test

`a_process_that_has_loaded_a_snapshot_does_not_move_the_log_on_faster_than_it_follows`

## Attack

The test fails without the limit.

**The eight could all be steps of a move or a rebuild,** which the leader may hold back for minutes. A rejoin or an attachment then waited behind them, unless something else was logged.
Those steps no longer count, since the leader's pacing already keeps them from moving the log on fast. Test: `no_event_waits_after_a_snapshot_behind_those_that_the_leader_holds_back`.

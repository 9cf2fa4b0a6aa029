# A voter that is reverted or copied with its memory can begin a second history

## How it showed

n3 is cut off, and n1 and n2 commit more. n1 goes down, and n2's whole VM is reverted to a snapshot with memory. n2 and n3 elect a leader without those entries.

## Cause

The note lives in the memory that was reverted, so it agrees with the old drive.

## What was tried

Nothing can work with three voters. Take a second run in which n1 goes down, and n2 is merely paused, at the moment of the snapshot. n2 and n3 have the same state and get the same packets
in both runs, and in the second they must go on. The same holds for a copy of a running host beside its original, each with one other voter. A copy without the memory
could in principle be told apart, if every voter durably refused all but the latest start of each other voter. That was not built: it is stopped once it has rejoined, and not before.

A voter that heard the later process makes the reverted one stop. By argument, six or eight voters survive one such host while the voters do not change, since two majorities share two voters.

## Cost

None.

## Test

`a_voter_that_is_reverted_with_its_memory_begins_no_second_history`, which is expected to fail.

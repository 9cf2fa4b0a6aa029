# A process that found that it was reverted said so in one unconfirmed heartbeat

## How it showed

If that heartbeat was lost or overtaken, and later writes had carried the store past its old watermark, the drive was trusted at the next start.
Found by the outside check of cdf07e0.

## Cause

Nothing durable recorded the revert.

## Fix

Before it ends, the process removes its notes, and commits to its store that every slot is lost. It waits up to a second for that commit. If the drive does not make it, the drive is at least not proven.

## Cost

None

## Test

`a_node_that_is_reverted_with_its_memory_stops_and_is_not_trusted_when_it_starts_again`, and with real processes
`a_node_that_finds_that_it_was_reverted_removes_its_notes_and_tells_its_drive`

## Attack

Only the simulator had run this path. The test with real processes sends a voter a heartbeat that the node never sent. It passed as the code was, and fails if the daemon keeps the notes or does not tell the drive.

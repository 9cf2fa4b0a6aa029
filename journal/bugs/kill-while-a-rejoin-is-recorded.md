# A kill while the drive recorded a rejoin left that drive unproven

## How it showed

A seed of the simulator found a copy that waited for a verifier, although its node had only been killed.

## Cause

The process died after its rejoin had reached the drive, and before it had written its note. It had never served, so [no proof should have been needed](stop-during-a-rejoin-leaves-a-drive-unproven.md).
But the next process reported the drive's watermark in its heartbeats, and the leader logged that before the next rejoin. The log then showed a rejoin that no note proved.

## Fix

A process reports no watermark of another's rejoin, unless the log has one already.

## Cost

None.

## Test

`a_node_that_is_killed_while_its_drive_records_its_rejoin_needs_no_verifier`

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

`a_node_that_is_killed_while_its_drive_records_its_rejoin_stays_verified`

## Attack

By somebody who did not write the fix. Nothing was found.

- **Three processes in a row** were killed or stopped at 40 moments each, over the 2 ms after their rejoins. None left the drive unproven. A later process then acknowledged a write, every process was killed,
  and the drive from after the first kill was put back together with its note. It never counted:
  `processes_that_end_one_after_another_around_their_rejoins_stay_verified_and_hide_no_old_drive`.
- **The other ways by which a watermark reaches the log** were read. A goodbye needs the process's own rejoin, a report of silence uses what the heartbeats said, and an arrival caps the drive's boot at the rejoin before.
  The daemon writes the note before it publishes a report or passes a proposal on.
- **The empty watermark** that such a process reports is the lowest there is, so it hides nothing that the voters heard from an earlier one. That was only read, and real processes were not tried.

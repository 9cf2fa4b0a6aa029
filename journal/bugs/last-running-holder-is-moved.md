# A move of a stalled slot's last running holder made guests wait for the incoming drive

## How it showed

Seed 115 failed in CI, once other fixes had changed its course. Two verified holders answered a read, which still waited for a hung incoming drive.

## Cause

One seat was vacant and another holder was away, so the slot was stalled. Any move may open then, and the leader moved the one running holder. That ends no stall, and took the place of the vacant seat's fill.
When the other holder returned, the joint quorum needed all three drives.

## Fix

The leader moves no running holder while a seat of its slot has none. That seat comes first.

## Cost

A drain waits for such a slot's other seat.

## Test

`the_last_running_holder_of_a_stalled_slot_is_not_moved`.

# A slot kept two copies while its third drive was full

## How it showed

A review of the stated limits listed it, and a story showed it. One drive had no room for its slots' writes, while four others were empty. Those slots stayed at two copies for good.

## Cause

Slots leave a drive only once it is no target. A full one runs, so it never became `Out`.

## Fix

A drive names in its heartbeats a slot for which it has found no space, as it already did for moves. If that lasts for the grace period, the leader has it count as flapping. Its slots then move away, those with two copies first, until it has caught up.
The leader does so only if the other drives span three zones, could hold everything, and have room where that slot would go. A cluster that is full as a whole therefore moves nothing.

Our first version moved nothing. A move displaced the drive's own fill, so the drive had no more to catch up on, became a target again, and had that move called off.
A flapping drive now reports that it has caught up only once it lacks no space, and no slot is moving away from a seat that it does not hold.

## Cost

It needs a new event, and so format 3. More slots can move than the drive had to shed. They return as far as it stays under 90% full, and status shows `RECOVERY_HELD` for the rest.
While the drive counts as catching up, no other node is approved for maintenance, even with `--force`. A slot whose next drive is full too still waits for room.

## Test

`a_slot_whose_third_drive_is_too_full_to_catch_up_gets_a_copy_on_another`, which was an expected failure, and `a_slot_whose_third_drive_fills_up_while_it_runs_gets_a_copy_on_another_after_the_grace_period`.
On five real nodes with a grace period of 5 s, one small drive filled up, and its four slots had three copies again within 15 s.

## Attack

An independent test filled a whole zone of three. Room in the other zones counted, so a drive stayed `CatchingUp` for good, and nothing moved. Only the slot's next node counts now: `a_full_drive_stays_up_if_only_other_zones_have_room`.

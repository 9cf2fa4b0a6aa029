# A stand-in discards the last good copy of a block

## How it showed

Outside testing let 72 blocks in two slots rot on one drive, while the only other copy was on a node that was out. That node returned while a holder rebooted, and stood in for the holder. The 8 blocks of the second slot gave `EIO` for good.

## Cause

A stand-in discards its old copy, so a slot with listed damage gets none. But a list holds 64 blocks, and the first slot had filled it.

## Fix

No slot of a drive whose list is full gets a stand-in, from format 5 on.

It would be sounder for a drive to refuse the role while it has an old copy. That was not built: an old copy cannot be offered while a holder is absent, which is just when a stand-in is wanted, so the leftovers of one wave would deny the next its stand-ins.
So one window remains. Damage is listed a second or two after it is found, and a drive that returns, catches up and is appointed within that time still discards its copy.

## The window

That objection holds for a stand-in's leftovers, but those were asked for their data by the fill that relieved them. Only a copy whose drive was absent when it lost its seat was never asked.
So the state now notes, in the one place where a seat changes, the last epoch in which that happened to a drive. Such a drive stands in nowhere until it logs that each of those copies is offered and deleted, or is a seat again. No list of damage is involved.

| Option | Verdict |
| --- | --- |
| The stand-in keeps its copy, and refuses the slot's requests. | Not built. The slot would count as covered, and a second absence would stall it even with the home drive back. |
| The leader leaves out drives whose heartbeats name such copies. | Not built. A heartbeat can be from before the drive's return. |
| A note in the state, and the drive's word. | Built. It costs one event for each such return. An ordinary reboot loses no seat, and costs nothing. |

A drive that returns from `Out` is no spare until the holders of all its old slots are up and verified.
The test is `a_drive_that_returns_with_the_last_good_copy_of_unlisted_damage_stands_in_only_once_it_has_offered_that`.

## Cost

While a drive has 64 unrepaired blocks, its slots have two copies during another holder's absence.

## Test

`no_slot_of_a_drive_with_a_full_list_of_damage_gets_a_stand_in`

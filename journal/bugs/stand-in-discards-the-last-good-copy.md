# A stand-in discards the last good copy of a block

## How it showed

Outside testing let 72 blocks in two slots rot on one drive, while the only other copy was on a node that was out. That node returned while a holder rebooted, and stood in for the holder. The 8 blocks of the second slot gave `EIO` for good.

## Cause

A stand-in discards its old copy, so a slot with listed damage gets none. But a list holds 64 blocks, and the first slot had filled it.

## Fix

No slot of a drive whose list is full gets a stand-in, from format 5 on.

It would be sounder for a drive to refuse the role while it has an old copy. That was not built: an old copy cannot be offered while a holder is absent, which is just when a stand-in is wanted, so the leftovers of one wave would deny the next its stand-ins.
So one window remains. Damage is listed a second or two after it is found, and a drive that returns, catches up and is appointed within that time still discards its copy.

## Cost

While a drive has 64 unrepaired blocks, its slots have two copies during another holder's absence.

## Test

`no_slot_of_a_drive_with_a_full_list_of_damage_gets_a_stand_in`

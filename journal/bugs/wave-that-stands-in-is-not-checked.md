# A wave that stood in was approved beside a replica that had missed writes

## How it showed

A second reader found it in [the fix for slow nodes](one-slow-link-refuses-every-wave.md). No release had it, and no run showed it.

## Cause

That fix excuses missed writes because `maintenance begin` awaits a levelling in each slot of the wave. But it awaits only the slots that have a home drive there.
A drive of the wave may also stand in for one that is `Up` and still being filled, as after a reservation that ended without a reboot. No levelling opens in that slot while the stand-in runs.
A write on the stand-in and one replica was then left on one running drive, and every new write waited for the other replica, however slow.

## Fix

A wave with a drive that stands in gets the strict check, as before.

## Test

`a_replica_that_has_missed_writes_holds_up_a_wave_that_stands_in_beside_it`.

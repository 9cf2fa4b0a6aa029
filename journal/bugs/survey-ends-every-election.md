# A voter that was behind kept slow voters from ever electing a leader

## How it showed

In a consensus test. After a blackout, four of six voters returned. One lacked the last entry, and two took 150 ms longer for each write. No leader was elected.

## Cause

The [fix for copies](copy-of-a-voter-votes-beside-it.md) made a candidate give up whenever a voter that had voted for it sent a survey. A voter that is behind its floor votes, and still sends one every 100 ms.

## Fix

Only a boot that is new to the candidate does that.

## Cost

None.

## Test

`a_cold_start_without_a_zone_ends_although_one_voter_is_behind_and_others_have_slow_drives`

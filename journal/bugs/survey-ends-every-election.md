# A voter that was behind kept slow voters from ever electing a leader

## How it showed

In a consensus test. After a blackout, four of six voters returned. One lacked the last entry, and two took 150 ms longer for each write. No leader was elected.
Found by an attack on [another fix](copy-of-a-voter-votes-beside-it.md).

## Cause

The [fix for copies](copy-of-a-voter-votes-beside-it.md) made a candidate give up whenever a voter that had voted for it sent a survey. A voter that is behind its floor votes, and still sends one every 100 ms.

## Fix

Only a boot that is new to the candidate does that.

## Cost

None.

## Test

`a_cold_start_without_a_zone_ends_although_one_voter_is_behind_and_others_have_slow_drives`

## Attack

`a_cold_start_ends_however_many_voters_are_behind_and_whichever_drives_are_slow` tries 48 cold starts of three to nine nodes. Any number of voters are behind, writes take up to 250 ms longer, and the newest log is on the slowest drive.
Each elected a leader. Without the fix, that test fails too.

By reading, a repeated request raises no term, since its recovery term stays the same. A host and its copy that both run could outbid each other for ever, and each bid raises the term.
That was later [staged, and fixed](host-and-copy-keep-elections-from-ending.md).

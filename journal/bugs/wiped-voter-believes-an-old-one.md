# A wiped or corrupt voter took an old one's word

## How it showed

After a power cut one voter's drive was old, a second's log was empty or had a flipped bit, and the voter with the latest entries was late. The others elected a leader with no
operator, and disks were gone.
Found by the outside check of cdf07e0.

## Cause

A survey assumed that the asker was the only one to have forgotten anything. The wiped voter took its floor from the old one, and then counted as evidence for it.

## Fix

A voter whose log is short of its claim, or that has no claim, makes no survey, and its reply does not count.

## Cost

[The table of waits](../voter-recovery.md#what-it-costs): three to five nodes need `force-quorum` in a few more cases in which two hosts are down together.

## Test

`a_lost_log_does_not_take_an_old_drive_s_word` and `a_wiped_voter_does_not_vote_on_the_word_of_an_old_drive_and_a_stale_voter`.

## Attack

The reproductions were run again, with notes and without, and the cluster waited. There was no fork in [fresh seeds](../voter-recovery.md#long-runs). A wiped voter could still [forget a copy's boot](wiped-voter-forgets-a-boot.md), which is fixed.

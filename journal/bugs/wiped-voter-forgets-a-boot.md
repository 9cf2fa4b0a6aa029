# A voter that was wiped forgot the boot of a copy, and helped the original

## How it showed

In a consensus test. After a blackout, a copy of a voter's drive recovered by a survey, and its proposal of its boot was lost. One of the two voters that had answered was then wiped, and recovered
while it could not hear the leader. The copy helped to commit more. The original then elected a leader with the wiped voter, and a committed disk was gone.
Found by an attack on [another fix](copy-of-a-voter-votes-beside-it.md).

## Cause

Until [a boot](copy-of-a-voter-votes-beside-it.md) is in the log, only the voters' files and Raft's messages name it. A wiped voter needs neither to recover, and nor does a node that is made a voter.

## Fix

A leader logs the boots that it knows of, in an entry of their own, before any other event. A wiped voter needs two entries, and the majority that commits the first tells the leader of every boot.

## Cost

One more entry after an election that follows a survey or a forced quorum.

## Test

`a_voter_does_not_forget_a_copy_s_boot_by_being_wiped`

## Attack

"A wiped voter needs two entries" is true only if it has lost its note too. With the note it needed no leader at all, and [the history forked](note-forgets-a-boot.md). That was staged, and is fixed.

By reading, nothing came of a change of leader between the two entries, of two voters that are wiped in turn, or of a change of voters that is under way during the survey.

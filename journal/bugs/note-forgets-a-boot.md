# A voter that voted by its note had forgotten another node's later boot

## How it showed

In consensus tests. A voter answered the survey of a copy of another voter's drive, or of a forced newcomer. It was killed, and started with an empty or an old drive.
It then elected a leader with the original, and a committed disk was gone.
Found by an attack on [another fix](wiped-voter-forgets-a-boot.md).

## Cause

A voter with a note votes as soon as its log reaches the note, and needs no leader for that. But [a boot](copy-of-a-voter-votes-beside-it.md) that is not in the log yet was only in its file.

## Fix

The note has those boots too, and a process starts with the later of the file's and the note's. So the note again has all that the voter must not forget.

## Cost

The note takes about 1 KB. A voter that knows of more than 32 such boots keeps no note meanwhile.

## Test

`a_voter_that_keeps_its_note_does_not_forget_a_copy_s_boot_by_being_wiped`, `a_host_does_not_vote_beside_a_forced_replacement_although_a_voter_restarts_with_its_note_and_an_old_drive`
and `a_voter_s_note_has_all_of_its_newcomers_or_is_empty`.

## Attack

Nothing was found. `a_note_keeps_a_copy_s_boot_through_any_number_of_wipes` starts the voter with its note 28 times beside the original, with an empty and an old drive in turn, and kills it after 1 ms to 8 s.
No leader is elected, and without the fix the history forks. By reading: a kill between the file's write and the note's, a boot that is forgotten because the log has it, and a note that is emptied for being too long.

# Two boots, or two forced histories, drew the same number once in 65,536 times

## How it showed

By reading, and then in consensus tests with chosen sessions. Two copies of one drive began the same boot, so neither shut the other out, and the history forked.
Two quorums that were forced on the same drives began with the same term, so nothing could tell their entries or their stores apart.
Found by an attack on [another fix](copy-of-a-voter-votes-beside-it.md).

## Cause

A boot's number had 16 random bits, and so had the count of terms that a forced voter or a founder skips.

## Fix

A boot's number has all 64 bits of the process's random session below its count. A term has 44 bits below its era, and a voter skips up to half of those terms.

Two processes with the same drive and the same inputs can differ by chance alone, so some chance of a collision must remain. For a boot it is now 1 in 10^19, as for every other use of a session.
For two histories it is about 1 in 10^13, times the number of forced voters and of the elections that follow.

## Cost

A boot takes seven more bytes in a message or a frame, and a term four more. The event log has format 4, and the note has one more word. There are a million eras.

## Test

`two_copies_of_one_drive_do_not_share_a_boot_however_alike_their_sessions_are` and `two_forced_histories_do_not_pass_for_one_although_their_sessions_differ_in_only_one_of_forty_bits`.

## Attack

By reading only, and nothing was found. Both kinds of process draw all 64 bits of their session at random. The largest skip leaves half of its era for elections. No term reaches JSON or a metric, where it could be rounded.
A founder that is killed between its first term and its first entry may begin the same term in two later starts. But that takes a revert with its memory, which is [a known issue](voter-reverted-with-its-memory.md).

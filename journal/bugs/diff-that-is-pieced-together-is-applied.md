# `apply` accepted a diff that was pieced together from two

## How it showed

Found by a trial of the operator's tools, on real processes. The beginning of one diff was joined to the rest of a later one from the same base, as a resumed transfer can leave it. `apply` succeeded, and restored a disk that never existed. So it did if one record was replaced by a copy of another.

## Cause

Each record's checksum covered only that record, and the last record held only a count.

## Fix

Each checksum is seeded with the one before it. That replaces the count, and the reader's own hash of the file.
A file that goes on after its diff's end is refused too. Of two diffs that were joined, `apply` took only the first, without a word.

## Cost

Diffs have a new format, 3. Earlier ones are refused, and must be exported again.

## Test

`the_beginning_of_one_diff_with_the_rest_of_another_is_refused`, `a_diff_with_more_bytes_after_its_end_is_refused`

## Attack

On real processes, a trial gave `apply` 157 files made from two diffs: spliced at every pair of record boundaries and at random bytes, or with records dropped, repeated or swapped. The 142 with a broken chain or the old format's number were refused, and the sampled blocks of the disk stayed as they were. The other 15 were a whole diff with more bytes after its end, which `apply` ignores without a word, so of two diffs joined with `cat` only the first is applied.
Such files are now refused.

On real processes, all 157 spliced or lengthened files were now refused, and the sampled blocks of the disk stayed as they were. A sound diff was still applied.

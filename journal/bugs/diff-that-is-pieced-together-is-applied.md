# `apply` accepted a diff that was pieced together from two

## How it showed

Found by a tester of the operator's tools, on real processes. The beginning of one diff was joined to the rest of a later one from the same base, as a resumed transfer can leave it. `apply` succeeded, and restored a disk that never existed. So it did if one record was replaced by a copy of another.

## Cause

Each record's checksum covered only that record, and the last record held only a count.

## Fix

Each checksum is seeded with the one before it. That replaces the count, and the reader's own hash of the file.

## Cost

Diffs have a new format, 3. Earlier ones are refused, and must be exported again.

## Test

`the_beginning_of_one_diff_with_the_rest_of_another_is_refused`

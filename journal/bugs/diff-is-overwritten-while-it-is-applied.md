# `disk apply` wrote another diff than the one that it had checked

## How it showed

Found by a trial of the operator's tools, on real processes. The next night's diff was copied over the file while `apply` was checking its base. It wrote that diff's changes, took the first one's snapshot, and reported success.

## Cause

The file is read twice. It was opened once, against a rename, but the two readings were not compared.

## Fix

Each reading hashes the checksums of all records. If the two differ, `apply` fails before its snapshot, and the disk stays unfinished until it is rolled back.

## Cost

None.

## Test

`a_diff_whose_file_is_overwritten_by_another_after_its_check_takes_no_snapshot`

## Attack

On real processes, a trial overwrote the file at a random moment of 24 runs of `apply`: with itself, with another diff, or with another between snapshots of the same names.
Nine runs failed, and then succeeded after the printed advice. Every snapshot had the first diff's data.

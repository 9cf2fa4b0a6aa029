# `disk apply` overwrote a VM's writes, and took a wrong snapshot

## How it showed

While `apply` read the base snapshot for its check, a VM opened the disk and wrote two blocks. `apply` overwrote one, kept the other in its
snapshot, and reported success.
Found by the outside check of cdf07e0.

## Cause

`apply` checked that the disk was unused, but opened it only after reading the whole base. Even then, clients of the same host could share it.

## Fix

`apply` opens the disk before its first check, as a copy (`ClientIdentity::Copy`), which is the only client of its claim. From its first write
until its snapshot is sealed the disk is also marked as unfinished, so nobody gets in if the command dies while the snapshot is pending.
The diff's file and the base snapshot are each opened once, so neither can be swapped between two readings.

## Cost

A VM cannot start on a disk while a diff is checked against it.

## Test

*cluster* `a_diff_keeps_every_guest_out_from_its_first_check_to_its_snapshot`

## Attack

By reading only: a take-over, a removal and a rollback between any two steps of the command, and a second client on either side of a migration. Nothing was found.

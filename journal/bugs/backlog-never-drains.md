# After a stall, a guest's backlog grows for as long as a neighbour is in use

## How it showed

A guest kept up at 40% of its peak, until two replicas hung for 3 s. It then got half of what it asked for, and was 20 s behind after 34 s.
The outside check of cdf07e0 listed it as known; the record does not say who first found it.

## Cause

The backlog spent the disk's credit, so it counted as busy, and was throttled below its own rate for a quiet neighbour. Only keeping up earns credit back.

## Fix

A disk remembers its rate from when it kept up. While it has a backlog and has done less than that rate and a quarter, it is not busy.

## Cost

A disk that turns greedy is throttled only down to a quarter above its earlier rate.

## Test

`a_disk_is_not_busy_until_it_has_worked_off_the_backlog_of_a_stall`

## Attack

Only read. Arrears had [no bound](arrears-have-no-bound.md).

# A missing drive passes for being erased, and a repeated conversion erases again

## How it showed

Outside testing took a drive away during `drive encrypt`, and the cluster's health stayed ok for good. It also repeated an interrupted `drive encrypt --wait` during the refill, as the manual says, and the drive was erased a second time.

## Cause

The log knew only that a drive was to be converted. Every missing drive with that mark counted as being erased. And the mark went when the new store arrived, although the command and the manual count the refill in.

## Fix

A node reports `Trouble::Erasing`, and any problem that it names later replaces that. The conversion stays on record as `Refilling`, until the balancer finds no further copy for the drive.

## Cost

`DRIVES_CONVERTING` and `being_encrypted` last until the refill has ended. A command that is repeated after that still changes the key again.

## Test

`a_drive_that_goes_missing_during_its_conversion_has_failed`, `a_conversion_that_is_repeated_while_the_drive_is_refilled_erases_nothing`

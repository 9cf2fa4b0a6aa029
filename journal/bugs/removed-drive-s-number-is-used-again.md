# A new drive took the number of a removed one that could still return

The author of [the emptying rule](../emptying-rule.md) listed this.

## How it showed

A drive that is removed while it is absent may have the last good copy of a block whose damage nobody has found. Its record is what lets it return, and a new drive under its number replaced that record.

## Cause

The node used such numbers last, so we took this for a matter of sixty drives. But where root lists the drive for the node, as for `--erase` or the packaged service, the command picks the number. It took the one after the highest that it could see, and it saw no removed drive.

## Fix

Neither gives out the number of a store that may return. The API lists those for each node, and `drive remove --force` frees one.

## Cost

A node that has used all sixty numbers needs that command before its next drive.

## Test

`a_drive_that_was_removed_while_it_was_absent_keeps_its_number_until_it_is_given_up`

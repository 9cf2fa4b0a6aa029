# A node that restarts during `drive encrypt` stays down until the drive is overwritten

## How it showed

Outside testing killed a node with one drive of 64 GiB while that was being overwritten. The node, its vote and its gateway were gone for over a minute, which would be hours with a real drive.

## Cause

The erasing counted as the drive's opening, and a node starts only once a drive is open. Only the text of the drive's problem told the two apart.

## Fix

Erasing is a phase of its own. The node starts and rejoins without waiting for such a drive.

## Cost

None. The overwriting still begins again at the first byte.

## Test

`as_root_a_node_that_restarts_while_its_only_drive_is_erased_is_back_at_once`

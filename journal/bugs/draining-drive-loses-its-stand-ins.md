# A draining drive loses its stand-ins when its node reboots

## How it showed

Outside testing rebooted a node while `drive encrypt` emptied one of its drives. `maintenance begin` had promised that one more failure would stall no guest, and one did.

## Cause

A draining drive went `Out` as soon as it was absent for any reason, and a drive that is `Out` has no stand-ins.

## Fix

It is `Away` while its node is, like the node's other drives. Its slots move on meanwhile. It still goes `Out` at once if it fails by itself.

## Cost

Such a drive's removal ends only once its node is back, or out.

## Test

`a_drive_that_drains_keeps_its_stand_ins_while_its_node_reboots`

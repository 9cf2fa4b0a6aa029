# A host that is installed anew refuses a drive of its own

## How it showed

Outside testing installed a host anew, and repeated its first `paddock join node`. `drive add` then refused a drive that had been added later, and advised erasing it.

## Cause

The node knew a drive by its label only if the configuration listed its number.

## Fix

It also knows a store whose number and id the cluster has on record for this node.

## Cost

None. With the package, the operator must still list the drive in `node.toml`.

## Test

`a_drive_that_the_configuration_has_lost_is_added_again_with_its_store`

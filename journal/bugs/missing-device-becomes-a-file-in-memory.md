# A node whose block device was missing stored in memory

## How it showed

A node that ran as root made a plain file under the device's name in `/dev`, rebuilt itself there, and acknowledged writes.
Found by the outside check of cdf07e0.

## Cause

The store's path was created whenever it was not a block device.

## Fix

A configured `device` is never created. The node refuses to start unless it is a block device.

## Cost

`device` can no longer name a plain file.

## Test

`a_node_whose_device_is_missing_does_not_start_and_makes_no_file_in_its_place`

## Attack

Read the code, and found nothing. The outside script behaves.

# `drive add` gave up a drive with the last copy

## How it showed

A node rebooted without one drive's file system, while another replica was being rebuilt. `drive replace` refused to give that drive up. But `drive add` of the bare mount point succeeded, and status showed `DATA_LOST` for 7 of 8 slots.
An independent test of the core found it on real processes.

## Cause

An addition at an absent drive's path replaces that drive. Only `replace` and `remove` asked whether the drive may be needed.

## Fix

The node asks where it chooses the number. With the package, the command chooses the number itself, and asks before it touches the device.

## Cost

Such a replacement needs `drive replace --force`.

## Test

`an_empty_folder_is_not_added_in_the_place_of_a_drive_that_may_be_needed`.

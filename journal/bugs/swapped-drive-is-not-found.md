# A drive that had been swapped was not found once its path changed

## How it showed

An independent test put a blank device in a drive's place, and the node filled it. After a reboot that gave it another path, status called it missing.

## Cause

The node searches by the serial number in `node.toml`, and had kept the new one only in memory.

## Fix

The node records a serial number that none of its drives is listed with. If it cannot write the file, its log says what to correct. That costs one write of the file.

## Test

`as_root_a_blank_device_that_has_taken_a_drive_s_place_is_found_under_another_name_too`

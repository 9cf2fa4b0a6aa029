# A drive that could read nothing counted as a good copy

## How it showed

An independent test of the drives made one fail every read, and take every write. Each scrub "repaired" all its blocks, status said "three copies", and `maintenance begin` approved stopping one of the two real ones.

## Cause

A failed read is only damage, and a block counts as repaired once it is written.

## Fix

The supervisor reads the superblock every second. If that fails, it now tries pages all over the store, and the drive has failed if none can be read.
Failing it for the superblock alone would have let one bad sector cost a whole drive.

## Cost

A drive whose reads all fail for only a moment stops too, and rejoins. Repairs are still not read back, so a smaller region that stays unreadable is counted as repaired by every scrub.

## Test

`as_root_a_drive_that_takes_writes_but_can_read_nothing_has_failed`

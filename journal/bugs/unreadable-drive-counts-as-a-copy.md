# A drive that could read nothing counted as a good copy

## How it showed

An independent test of the drives made one fail every read, and take every write. Each scrub "repaired" all its blocks, status said "three copies", and `maintenance begin` approved stopping one of the two real ones.

## Cause

A failed read is only damage, and a block counts as repaired once it is written.

## Fix

The supervisor reads the superblock every second. If that fails, it now tries pages all over the store, and the drive has failed if none can be read.
Failing it for the superblock alone would have let one bad sector cost a whole drive.

## Cost

A drive whose reads all fail for only a moment stops too, and rejoins.

## Test

`as_root_a_drive_that_takes_writes_but_can_read_nothing_has_failed`

## A smaller region

That fix left a drive which fails only some reads: each scrub counted such blocks as repaired. A replica now remembers the objects in which its drive has failed a read, and reads back what other nodes copy into them.
A block that fails again stays damaged and is listed. So `paddock scrub` reports it as left, and its other copies may not be given up. We did not fail the whole drive, since its other blocks may be last copies.

It costs one more read of each such repair. A guest's own writes are not read back, and a restart forgets the objects. The next scrub finds those blocks, like any other damage.

`a_repair_that_its_drive_cannot_read_back_is_no_good_copy`

# A new disk overwrote the standby of another group's disk

## How it showed

The search of the mirrors' model found it, and real processes confirmed it. At the source, `web-1` was renamed, and a new disk of another group got that name. The new disk's point arrived before the renamed disk's full copy. The standby overwrote its only copy of the renamed disk, and that disk's group could no longer be promoted.

## Cause

A standby is found by its name. One that had another group's mark was taken for the same disk, which had changed its group.

## Fix

A full copy never replaces a standby that has a point of another group. That standby is renamed, and keeps its mark.

| Option | Verdict |
| --- | --- |
| Wait until the other group's point lacks the disk | Two groups that swap disks would wait for each other. |
| Compare the disks' identities | The right cure, but a standby does not record which disk it is a copy of. That needs the record which the model describes. |

## Cost

A disk that really has changed its group leaves an old copy, as a renamed one does. If the standby is promoted in between, the old disk opens under its new name.

## Test

`a_new_disk_of_another_group_does_not_overwrite_the_copy_of_the_disk_that_had_its_name`

# A group was restored without some of its disks, or from an old moment

## How it showed

`paddock backup restore --group` succeeded in each of these cases. We found them by reading, and then staged them on a real cluster.

1. An hourly policy had a VM's data disk, and a nightly one both disks. The restore made only the data disk.
2. A lost VM was restored, and the runner came by between its first and its second disk. For the rest of that period, the restore made only the first.
3. The nodes' clocks were 400 days ahead for one backup. The restore took that one, and none of the later ones.

## Cause

A moment was whole if it had the disks that one policy had seen at that moment, and a disk that came later was stored without its group. Moments were ordered by their times alone.

## Fix

1. A moment also needs the group's disks that other policies store. So the hourly moments are passed over.
2. A disk that comes later is stored with its group, in a moment that is never whole. A restore that would leave such a disk out is refused, and names the `--at` that gives the others.
3. A disk's points are ordered by their snapshots' ids, so no moment counts as later than one that follows it on one of its disks.

| Rejected for the second case | Why |
| --- | --- |
| Take the whole group again when a disk joins it | A period would get several points, so whoever can label disks could push the older ones out. |
| Restore the late disk too, from its own moment | The disks would not fit each other, and nothing would fail. |
| Only print a remark | A script would start half a VM. |

## Wrong guesses

We expected a restored disk's own snapshot to split the group, but the runner takes such disks together if it finds them together.
We also expected a forced quorum to give a lost disk's id, and so its backups, to a new disk. Ids carry their era, so it cannot.

## Tests

*cluster* `a_policy_that_has_only_a_part_of_a_group_does_not_pass_for_all_of_it` and `a_group_whose_disks_came_back_one_by_one_is_not_restored_in_part`, and the unit test `a_moment_from_a_wrong_clock_keeps_its_place_among_the_others`.

# A mirror misjudged a group of which one site had no disk

A site knew a group only by its own disks, or by a point that waited in the store. That gave four wrong answers, and no release had them.

| Situation | What happened |
| --- | --- |
| A group's first copy had not arrived, or its disks had been removed at the standby. | `promote` succeeded without it, and did not name it. |
| A group had lost its last disk at the source. | Its old copy lagged for good, held up every move, and was opened by `--force`. |
| After a move, a new group got the name of one that had ended at the other site. | The old claim made it a split, which no command could end. [A random run](../attacks-on-mirrors-through-s3.md) found this. |
| A site had claimed a group by mistake, and removed its disks. | Its claim stopped the true source for good. Found by reading. |

## The cure

The standby now expects every group that the source has claimed. So the source must say when a group has ended, which is one more note in the store. A claim now holds the group's name, encrypted, so that a refusal can give it.

| Option | Why, or why not |
| --- | --- |
| The source deletes its claim. | An emptied store would look as if every group had ended, and `promote --force` would open none. |
| The source sends a last point without disks. | A point needs a snapshot from which to send it again, and there is no disk to hold one. |
| **A note with the latest term and point** | It is void once a later one exists. So a runner that was paused cannot end a group that has gone on. |

Three further rules follow from it:

- A group whose last point was sent never ends, since an operator may remove its disks before the other site is promoted.
- A claim is written before the first copy waits its turn, and before `demote` closes any group. Otherwise the standby would know of only six new groups at a time.
- `demote` refuses a group with a disk that would stay behind. That disk got its label while the group's other disks admitted no guest.

The standby deletes nothing for an end, and `promote --group NAME --force` still opens the old copy.
A standby cannot know of a group that no runner and no `demote` has seen. The tests are in `cli/tests/cluster/backups/mirrors/endings.rs`. The notes' rules were not modelled.

## A disk that went during a promotion

`promote` checked that a group was whole only before its first attempt. If a disk was then removed, or a runner applied an older point of that disk's former group to it, the second attempt opened the other disks and succeeded, with only a remark.
The random run showed that for a lone disk, where it was refused. Each attempt now checks again. Test: `a_promotion_during_which_the_group_loses_a_disk_is_refused`.

# A killed import can leave an empty disk, and a killed diff a larger one

A review found that the manual had once stated both, and no longer did. The first is cured, and the second is open.

## An import

The cluster undoes an import when its connection ends. One that is killed before it has opened its disk has no connection, so its empty disk stays, unfinished. No client can open that, and the next import of the name replaces it.
The first seeds with imports and diffs showed the same for a diff whose host was destroyed: nobody could open its disk until an operator evicted that host.

The leader now proposes `AbandonCopy` for any marked disk that has had no connected client for the grace period. That is an old command, so it needs no format.
A hold would be too short: an import of hours would fail because its gateway was cut off for a minute. The cost is one pass over the disks on the leader, at most every five seconds.
`an_import_that_is_killed_before_it_has_opened_its_disk_leaves_none` was an expected failure, and `imports_and_diffs_take_effect_whole_or_not_at_all_through_every_kind_of_fault` has the dead host.

## A diff

`apply` grows its disk before it writes, once it has checked the diff and its base. The roll-back that undoes it keeps the size. The old contents are whole, and the same diff applies again.
A cure needs an event that shrinks a disk. `a_diff_that_is_killed_leaves_its_disk_at_the_old_size` is expected to fail.

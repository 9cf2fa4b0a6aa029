# A killed import can leave an empty disk, and a killed diff a larger one

Both are open. A review found that the manual had once stated them, and no longer did. No cure was tried, for lack of time.

## An import

The cluster undoes an import when its connection ends. One that is killed before it has opened its disk has no connection, so its empty disk stays, unfinished. No client can open that, and the next import of the name replaces it.
A cure needs a clock on the leader for such disks. `an_import_that_is_killed_before_it_has_opened_its_disk_leaves_none` is expected to fail.

## A diff

`apply` grows its disk before it writes, once it has checked the diff and its base. The roll-back that undoes it keeps the size. The old contents are whole, and the same diff applies again.
A cure needs an event that shrinks a disk. `a_diff_that_is_killed_leaves_its_disk_at_the_old_size` is expected to fail.

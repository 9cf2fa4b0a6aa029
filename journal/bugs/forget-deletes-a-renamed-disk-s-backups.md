# `backup forget` deleted the backups of a disk that had another name by then

The disk `draft` was backed up, renamed to `ledger`, and backed up again. `paddock backup forget draft --yes` said "deleted 2 points of draft", and `ledger` had no backup left.

A disk is found under each name that it has had, with all its points. That suits `list` and `restore`, and `forget` shared it.

`forget` now refuses a name that is not that of the disk's newest point, unless the id comes with it. Deleting only the points of the old name was no option, since later diffs build on them.

Test: *cluster* `a_former_name_alone_forgets_no_backup_of_a_renamed_disk`.

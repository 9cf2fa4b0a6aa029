# An unreadable object stopped a disk's backups, and a new disk cost a group its last whole moment

Both were found by reading [the cures of rot and of pruned groups](backups-build-on-rot.md). Each has a test that failed before its cure. The receipts were read too, and no fault was found in them.

## An object that the store refuses

Before a diff, the runner reads the objects whose turn has come since the diff's base. It took a missing or altered object for damage, and any other error for a store that is away, so the backup failed.
But a bad sector beneath a folder, or an object that has moved to an archive, fails for ever. The base then never advanced, so that object stayed in every later turn, and the disk got no more backups. The alert did fire.

The runner now asks whether the store answers otherwise, and if so stores a full backup. It does not mark the old chain, which may yet be readable.

## A disk that joins while another fails

The pruner keeps the newest moment of which all disks of a group have a point. Say that B's uploads fail, and C then joins A and B. No moment has all three, so the pruner kept none, and could delete A's half of the last moment of A and B.
A disk now counts only from its first point.

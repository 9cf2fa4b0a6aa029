# `mirror rejoin` named an older snapshot as the one with the disk's data

`rejoin` keeps a disk in the snapshot `diverged.TERM`. Each group counts its own terms, so a disk that had changed its group could have that snapshot already. The command took that for a repeat of itself, and said that the old snapshot "keeps what the disk has now".
Nothing was lost, since the cluster does not roll a disk back unless some snapshot has its data. But an operator who cloned the named one got older data. [A random run](../attacks-on-mirrors-through-s3.md) found it, and no release had it.

If the name is taken, the command now adds the time to it. So a `rejoin` that is killed and repeated can leave the same data in two snapshots.

Test: `rejoin_names_the_snapshot_with_the_newest_data_although_an_earlier_group_had_the_same_term`.

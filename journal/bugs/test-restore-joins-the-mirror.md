# A test restore joined its original's mirror, and a missing pool went unnoticed

- **Found by** a review of the manual's caveats.
- **How it showed.** A disk that was restored beside its original had its labels, so the mirror took it for a disk of the real VM. A disk whose pool the cluster lacked went to `default`, with only a note.
- **Fix.** A copy of a mirrored disk gets none of its labels but `project`, since the mirror's policy may be on another host. The original is found by its id if it has been renamed. A missing pool is refused without `--pool`. A mirror still falls back on `default`, since nobody is there to ask.
- **Cost.** A true replacement needs its labels again, and the command names them. A mirror that selects by `project` still takes the copy, as a group by itself.
- **Tests.** `a_disk_that_is_restored_beside_its_mirrored_original_joins_neither_its_group_nor_its_mirror`, and `a_disk_comes_back_in_its_pool_or_the_one_that_is_named_and_in_no_other`.

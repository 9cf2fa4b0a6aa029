# An old listing hid a whole disk, or the point that `--at` meant

- **Found by** reading the cure of old listings.
- **How it showed.** A disk was made anew under its old name. With a listing from before that, `restore` took the earlier disk's point. With a listing that lacked a point in the middle, `--at` took the one before.
- **Cause.** Only a disk that the listing had was asked for its newest point, and nothing named the others.
- **Fix.** One object for each name and group names the last manifest that was stored under it. Each manifest names the one before it, and `--at` asks for that by name.
- **Cost.** One or two more writes for each point, and as many reads for a restore.
- **Test.** `a_listing_that_lacks_a_whole_disk_or_a_point_in_the_middle_restores_no_older_point`.

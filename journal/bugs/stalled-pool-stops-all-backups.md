# A stalled pool stopped the backups of every pool

Outside testing of 0.4.0 found this. Three disks of a stopped pool took up all three uploaders.

**Cause.** An export waits without a limit for its snapshot to be reconciled.

**Fix.** The runner waits for that itself, until 5 s after it has listed the disks, and tries again at its next pass. `run --once` waits 10 minutes in all. An upload whose pool stops in the middle of it still holds its uploader.

**Test.** `the_disks_of_a_stalled_pool_keep_no_other_pool_s_from_their_points`.

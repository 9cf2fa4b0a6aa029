# A missing folder stopped the snapshots

Outside testing of 0.4.0 found this. The runner ended at its start if the store's share was not mounted.

**Cause.** Opening the store resolved its path.

**Fix.** Opening touches nothing. Each call then fails by itself, and none makes the folder.

**Test.** `the_runner_takes_snapshots_while_its_folder_is_missing_and_does_not_make_it`.

# Backups went to the system's drive

Outside testing of 0.4.0 found this. `init nas:/export` made a local folder. One `init --key` before the share was mounted let later nights succeed without the share.

**Cause.** Any text without `://` was a folder, and any empty place got a sign.

**Fix.** `init` refuses such names, and a relative path whose parent is missing, and prints the store. With `--key`, it refuses a place without a sign or a backup, so a new store always gets a new key. An `init` without `--key` before the mount still cannot be told from a local store.

**Test.** `init_takes_no_other_host_s_place_for_a_folder_and_no_bare_mount_point_for_a_store`.

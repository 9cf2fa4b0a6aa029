# A name stood for another disk

Outside testing of 0.4.0 found this. `draft` was renamed, and a new disk got its name. `restore draft` gave the renamed disk's data, and `forget draft` deleted its only chain.

**Cause.** `forget` never asked the cluster, and `restore` fell back on an earlier disk. [The earlier cure](forget-deletes-a-renamed-disk-s-backups.md) needed a point under the new name.

**Fix.** Both refuse unless the cluster and the store agree, and name `NAME:ID`. So `forget NAME` now needs the cluster.

**Test.** `a_name_that_has_passed_to_another_disk_neither_restores_nor_forgets_the_first`.

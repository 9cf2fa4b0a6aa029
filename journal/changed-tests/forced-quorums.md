# Tests that changed with the rule for drives after a forced quorum

| Test | Why it changed | What is as strict |
| --- | --- | --- |
| The simulator's check for needless waits (`world/verifiers.rs`) | [No drive is proven](../bugs/old-drive-matches-a-forced-log.md) at its node's first rejoin after a forced quorum, so that wait is no longer needless. | It allows the wait at that one rejoin only. Every other rejoin is judged as before. |
| The simulator's check that an old drive is distrusted (`world/losses.rs`), and with it `a_drive_from_an_earlier_clean_stop_is_not_believed_*` | It failed with the fix, because it asked that the drive be *noticed*. No node can do that once the entries which show it are given up. | At that one rejoin the drive may stay trusted, but only if each of its copies waits for both other replicas. Without the fix it fails as before. The story still requires the read to wait, and now also that it shows the write. The story with the note now asserts itself that the drive is distrusted. |

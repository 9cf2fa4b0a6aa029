# Tests that changed with the rule for drives after a forced quorum

| Test | Why it changed | What is as strict |
| --- | --- | --- |
| The simulator's check for needless waits (`world/verifiers.rs`) | [No drive is proven](../bugs/old-drive-matches-a-forced-log.md) at its node's first rejoin after a forced quorum, so that wait is no longer needless. | It allows the wait at that one rejoin only. Every other rejoin is judged as before. |
| The simulator's check that an old drive is distrusted (`world/losses.rs`), and with it `a_drive_from_an_earlier_clean_stop_is_not_believed_*` | It failed with the fix, because it asked that the drive be *noticed*. No node can do that once the entries which show it are given up. | At that one rejoin the drive may stay trusted, but only if each of its copies waits for both other replicas. Without the fix it fails as before. The story still requires the read to wait, and now also that it shows the write. The story with the note now asserts itself that the drive is distrusted. |

## Review

- **The check for needless waits** is as strict as the rule allows. Its excuse is the very condition under which the state machine refuses a proof.
- **The check that an old drive is distrusted** excused too much: also a drive that is behind a watermark which the forced log itself has. A node can notice that, and the check now demands it again.
- **The two stories** are stricter than before. Both require the read to wait and then to show the write, and the one with the note requires the distrust.

# Tests that changed with many drives

| Test | Change | Why the test was wrong |
| --- | --- | --- |
| `files_stay_bounded_and_a_node_away_longer_than_the_log_still_rejoins` | The bound is 5,100 bytes, and was 5,000. | The file holds a snapshot, which has gained three drives' records of about 35 bytes each. It reached 5,026 bytes. The room for entries is as before. |
| The two stories of `read_beside_a_repair_that_undoes_a_spread_orphan` | They wait for the restarted gateway's hello before they begin the migration. | If the hello was logged after the operator had looked, the command was rightly refused as overtaken, and the story never came to its fault. Its faults and assertions are as before. |

# Tests that changed because `wait` fails with lost blocks

| Test | Why it would fail | What is now as strict |
| --- | --- | --- |
| audit `lost_blocks_outlast_a_coalesce` | It asked `wait` to succeed while two blocks were lost, which was [the bug](../bugs/wait-passes-with-lost-blocks.md). | At that point it asks that status names a lost block, and that `wait` says that all else has settled. The epochs are compared as before. |

Checked by a tester who did not write the change. The test was wrong, since it required the false success. Its replacement is as strict: `wait` gives that answer only if every node is up,
every voter votes, and no slot is degraded or moving. It adds that status must name the loss, and all later steps are the same. The scenario passed twice on real processes.

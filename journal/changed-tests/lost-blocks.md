# Tests that changed because `wait` fails with lost blocks

| Test | Why it would fail | What is now as strict |
| --- | --- | --- |
| audit `lost_blocks_outlast_a_coalesce` | It asked `wait` to succeed while two blocks were lost, which was [the bug](../bugs/wait-passes-with-lost-blocks.md). | At that point it asks that status names a lost block, and that `wait` says that all else has settled. The epochs are compared as before. |

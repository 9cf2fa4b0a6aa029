# Tests that changed with unreadable table pages and returning drives

| Test | Why it was wrong | What is as strict now |
| --- | --- | --- |
| `a_table_page_that_stays_unreadable_costs_only_its_own_blocks` | It expected the store to give the page up by itself, which was the bug. | The read still fails and the slot is still listed. The page goes when a rebuild asks for that, and the same checks of what is left follow. |

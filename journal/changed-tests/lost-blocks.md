# Tests that changed because `wait` fails with lost blocks

| Test | Why it would fail | What is now as strict |
| --- | --- | --- |
| audit `lost_blocks_outlast_a_coalesce` | It asked `wait` to succeed while two blocks were lost, which was [the bug](../bugs/wait-passes-with-lost-blocks.md). | At that point it asks that status names a lost block, and that `wait` says that all else has settled. The epochs are compared as before. |

Checked by a tester who did not write the change. The test was wrong, since it required the false success. Its replacement is as strict: `wait` gives that answer only if every node is up,
every voter votes, and no slot is degraded or moving. It adds that status must name the loss, and all later steps are the same. The scenario passed twice on real processes.

## After only a forced removal gave up a last good copy

The first two were changed with [the fix](../bugs/removal-gives-up-the-last-good-copy.md), before they failed. The third was written meanwhile, and failed once. No limit, timing, workload or seed changed.

| Test | Why it would fail | What is now as strict |
| --- | --- | --- |
| `a_move_that_waits_for_the_last_good_copy_ends_once_its_node_is_removed` | It stood for `node remove --force`, which the log could not tell from a plain removal. | It gives the forced command, and checks the same. |
| The simulated operator's last resort | The same. | It forces the removal under the same condition, which comes from the drives, also for a destroyed node that was removed before. The removals among the faults are not forced. |
| `moves_that_wait_for_last_good_copies_hold_up_no_other_slot` | Its last step stood for `node remove --force` too. | It gives the forced command. What it expects to fail is unchanged. |

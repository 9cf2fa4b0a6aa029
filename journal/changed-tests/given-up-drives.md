# Tests that changed when given-up drives began to stay out

A drive that was given up now [waits for its release](../given-up-drives.md). These stories waited in vain for it to rejoin. Each now releases it at that point, and asserts what it did before.

- `a_copy_that_was_given_up_does_not_change_the_slot_when_its_node_returns`
- `a_write_that_follows_an_accepted_loss_is_not_deleted_when_a_drive_that_was_given_up_returns`
- `a_node_that_an_acceptance_has_removed_can_bring_back_the_last_good_copy_of_a_slot_that_was_not_covered`
- `drives_that_are_put_back_after_an_accepted_loss_do_not_end_the_next_one`
- The three stories that share `read_after_a_given_up_holder_returns`. Of those, `a_holder_that_was_given_up_keeps_the_last_data_of_a_block_when_it_returns` is no longer expected to fail.

The simulated operator releases such drives too.
So does the healing at the end of `no_history_breaks_a_rule_and_every_one_heals`, which also copies its state with format 4's encoding now.

## Review

Somebody who did not write these changes has read those of the stories. Each keeps its assertions, and the shared one also checks that the block stays as it is while the drive is set aside.

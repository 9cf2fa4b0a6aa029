# Tests that the emptying rule has changed

None was removed or renamed.

| Test | Change |
| --- | --- |
| `status_says_that_a_move_may_wait_for_a_node_that_is_out_while_another_copy_is_damaged` | It removed the node without force, which only the API refused. It now expects that refusal from the log, and then sets the intent directly. |
| `a_nodes_only_drive_is_erased_once_it_is_empty_and_serves_again_with_its_new_store` | After a restart, the drive may be erased only once it has said again that it is empty. |
| The clusters of the membership and consensus tests | Their stores now report their epoch, and say when they are empty. A missing report used to pass for an empty store. |

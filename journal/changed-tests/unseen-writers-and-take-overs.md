# Tests that changed with unseen writers, whole take-overs and paused migrations

A tester who did not write the change has reviewed it, and found that the last test in this table sampled the guest's reads only once, so that it might have missed a cure. It now gives the guest three seconds, as its neighbours do.

| Test | Change | As strict? |
| --- | --- | --- |
| Nine stories about late writes and several connections, in `migrating.rs`, `missed_snapshots.rs`, `ownership.rs` and `succession.rs`, and two tests in `nvme.rs` | [An unseen writer has one connection](../bugs/two-machines-wrote-with-one-token.md), so they give `disk admit` before they open another. | Yes. No assertion has changed. |
| `a_quorum_that_is_forced_with_most_logs_keeps_every_token` | It ends the token's first connection before it opens the second. | Yes. |
| `a_token_or_name_that_is_connected_is_refused_to_a_client_at_another_address` | Its first client has one connection, and not two. | Yes for the refusal. A story checks a name's second connection. |
| `a_take_over_promotes_a_standby_and_the_next_one_fences_that` | It is now `a_take_over_fences_a_standby_too`. | Stricter: [one take-over](../bugs/take-over-left-a-migration-s-destination.md) must fence both sides. |
| `a_destination_gets_the_disk_when_its_source_closes_or_is_taken_over_and_can_then_be_taken_over_itself` | It is now `a_destination_gets_the_disk_when_its_source_closes_or_is_evicted_and_can_then_be_taken_over`, and evicts the source's host. | Yes, for the command that now leaves the disk to the destination. |
| `a_migration_that_was_left_behind_takes_no_disk_from_the_gateway_that_gets_it_next` | It takes the disk over once, and not twice. | Yes. |
| `a_guest_whose_migration_began_while_its_gateway_was_away_is_served_during_the_copy` | It is now expected to fail, since [the stall was chosen over a lost memory](../bugs/vm-saved-over-a-restart-cannot-be-loaded.md). | No. `a_guest_whose_migration_began_while_its_gateway_was_away_is_served_when_it_has_arrived` demands what is left. |

Two checks changed later, when [a reader stopped costing a writer its other bytes](../bugs/guards-for-unseen-clients-hit-sound-ones.md). Nobody else has reviewed these yet.

| Test | Change | As strict? |
| --- | --- | --- |
| `a_given_up_write_does_not_land_after_a_reader_s_read_in_any_order`, and the reader's turn in its two neighbours | Its writer is unseen, and reconnects with `disk admit`. | Yes for a client that can give a connection up unseen. A process that the gateway sees cannot. |
| The seeds' check in `given_up.rs` | If the gateway has not seen the connection end, a reader forbids only writes of its own blocks, by an unseen client. | No, but it still forbids each such write that the reader could notice. |

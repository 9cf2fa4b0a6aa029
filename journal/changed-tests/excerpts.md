# Tests that changed with [excerpts](../excerpts.md)

A gateway no longer gets entries or snapshots. The first four tests failed for that reason, and the last two would have passed without testing anything.

| Test | It relied on | Now |
| --- | --- | --- |
| `two_replicas_that_missed_a_handover_cannot_answer_a_fenced_gateway` | A refusal's bringing entries to a gateway that no control message could reach. | The two refusing nodes' control messages reach the gateway from the moment that its requests reach them. Both assertions stay, and the other nodes stay cut off. |
| The cluster tests in `hosts/rogue.rs` that propose as a gateway | Following the log with a gateway's credential, to see what was ordered. | A second link with a node's credential follows the log. Every proposal still goes over the gateway's link, and no assertion has changed. |
| `entries_are_installed_while_a_snapshot_is_being_encoded` | A new gateway's asking for a snapshot. | A new node asks. The limits stay. |
| `a_gateway_that_starts_gets_a_false_state_from_a_voter_that_was_misled_before_the_revocation` | The gateway's having every disk. | The gateway holds the forged disk's name. The limit that it shows remains. |
| `a_download_ends_although_later_learners_keep_needing_newer_snapshots` | Gateways' downloading snapshots. | Nodes download them. |
| `entries_of_another_history_that_come_with_a_refusal_are_not_installed` | A gateway's looking at offered entries. | They are offered to the voter that kept the abandoned entries. |

# False states, ceilings and deleted volumes

| Test | Why | What is as strict |
| --- | --- | --- |
| `a_gateway_that_starts_gets_a_false_state_from_a_voter_that_was_misled_before_the_revocation`, `a_gateway_that_runs_gets_a_false_state_from_a_voter_that_was_misled_before_the_revocation` | Their [bug](../bugs/revoked-node-lies-to-a-voter-that-is-behind.md) is fixed. | The same with `gets_no_false_state`, each with three lies. The misled voter now stays cut off from the other nodes, which would stop it. |
| `an_empty_entry_of_a_revoked_node_can_replace_one_whose_leader_died_as_it_was_committed` | The same. | The same scene with `does_not_replace`. |
| The mutant `candidate_may_have_a_false_empty_entry` | That fix hides it. | It takes out both guards, and the new one has its own mutant. |
| `a_project_does_not_shed_an_operator_s_limits_by_cloning_the_disk` | It pinned [a broken promise](../bugs/project-escapes-its-limits-and-quota.md). | `a_project_s_clone_is_private_and_inherits_no_limits` |
| `an_operator_s_snapshot_goes_with_its_volume_unless_kubernetes_has_adopted_it` | It pinned [a rule that lost data](../bugs/deleted-volume-keeps-its-nights.md). | `a_snapshot_that_the_driver_has_never_heard_of_outlives_its_volume`. Its first assertion is now the expected failure `a_snapshot_that_kubernetes_has_not_adopted_goes_with_its_volume`. |
